# A `discard` or `withdraw` that was stopped with Ctrl-C was signed later all the same

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** It went on waiting for the folder's lock, and then signed.

**Cause.** That wait could not be cancelled.

**Fix.** The lock is tried every 10 ms, and the command's context is checked before each try.

**Cost.** None.

**Test.** `TestACommandThatIsStoppedWhileItWaitsForTheLockSignsNothing`, and the script `stopped-withdraw-is-signed-later`.
