# `config disk --force` also forced a later, unforced change

**Fixed.**

**Found by** an outside reading of the donor's code.

**How it showed.** It was reasoned: a second lowering within some 7 s would delete last copies too.

**Cause.** `--force` set a flag, which the donor cleared only when it next found itself within its cap.

**Fix.** The command does the forced deletions itself, before it returns. There is no flag.

**Test.** `TestForceEndsWithItsCommand`.
