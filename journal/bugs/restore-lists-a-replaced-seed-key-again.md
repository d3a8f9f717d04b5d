# A restore made a seed's replaced key trusted again

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** The operator ended a key by deleting it, as `seeds --remove` advises. A backup still had it, and `host` signed it back in.

**Cause.** A seed with a new key unlisted its former id, but did not ban it.

**Fix.** It bans that id, so a seed that is restored with the key sets it aside and makes another.

**Cost.** Each lost key takes one of the 1,024 bans.

**Test.** `TestASeedsKeyThatWasReplacedDoesNotComeBackWithABackup`, and the script `restore-lists-a-replaced-seed-key-again`.
