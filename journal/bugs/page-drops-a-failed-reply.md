# The page dropped a reply that failed while no tab followed it

**Fixed.**

**Found by** a reading of the code.

**How it showed.** The turn stayed unfinished, with no reason.

**Cause.** A reply that was collected in the background was saved only if it had ended well.

**Fix.** Its error is saved too, with the text that came before it.

**Test.** `TestAReplyThatFailsWhileNoTabFollowsItSaysWhy`
