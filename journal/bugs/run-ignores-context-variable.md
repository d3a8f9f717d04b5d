# Under `serve`, `KESTREL_CONTEXT` was silently ignored by `run`

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** The reply differed from the full file's with the same variable.

**Cause.** Only settings on the command line were compared with those of the running process.

**Fix.** The four that can change a reply are compared wherever they come from.

**Test.** `TestASettingThatChangesAReplyIsNotIgnored`
