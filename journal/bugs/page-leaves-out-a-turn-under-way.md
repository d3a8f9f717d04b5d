# The page left a turn that was still under way out of the history of the next message

**Fixed.**

**Found by** a reading of the code.

**How it showed.** A message that was sent from a second tab was answered as if the turn before it had never been, although the page showed both.

**Cause.** The request was made at once, from the replies that had been saved.

**Fix.** A message is sent once the replies before it have ended. Stop ends that wait too.

**Test.** `TestAMessageWaitsForTheReplyBeforeIt`
