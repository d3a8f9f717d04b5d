# A restored server that had signed anything confirmed its old catalogue

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** `trackers --add` or a ban before `host` brought [the earlier bug](restored-server-confirms-a-replaced-version.md) back.

**Cause.** The folder stopped looking restored at its first change.

**Fix.** It does so until it makes a change that a tracker which has caught up bears out.

**Cost.** That of the earlier fix lasts until such a change.

**Test.** `TestARestoredServerDoesNotConfirmItsOwnCatalogue`.
