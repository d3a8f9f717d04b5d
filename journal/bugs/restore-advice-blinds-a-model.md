# After a restore, the advised command replaced a model with one that could not see

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It signed another version, and withdrew the projector.

**Cause.** The advice left out `--mmproj`, and nothing questioned a publish without it.

**Fix.** The advice has it, and such a publish needs `--no-mmproj`.

**Cost.** One flag for those who mean it.

**Test.** `TestAProjectorIsSignedOnlyWithItsModel`, and the script `restore-advice-blinds-a-model`.
