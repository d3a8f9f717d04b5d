# A private machine wrote what was typed into `history`

**Fixed.**

**Found by** an outside test of security.

**How it showed.** That happened after an earlier private chat, and through `serve --private`.

**Cause.** Only the command's own flag was looked at.

**Fix.** `isPrivate` also asks whether the folder holds private slices, and whether the running process is private.

**Test.** `TestAPrivateMachineKeepsNoHistory`
