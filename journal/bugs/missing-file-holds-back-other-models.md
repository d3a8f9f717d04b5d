# One model's missing file held back the replacements of the others

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** A model with a good file was replaced, and new conversations got the earlier version for as long as another model's file was away.

**Cause.** A fix let the seed sign an interim catalogue, which holds back every replacement.

**Fix.** A seed [holds back](seed-announces-a-version-whose-file-is-away.md) only the models whose files are away.

**Test.** `TestOnlyTheReplacementWhoseFileIsAwayWaits`.
