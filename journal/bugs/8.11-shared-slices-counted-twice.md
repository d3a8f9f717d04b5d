# `status` asked for more disk although every slice had three copies

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** With one file under two names, it asked for two more donors.

**Cause.** It added up the models' sizes, but a donor stores a shared slice once.

**Fix.** `status` and the planner count each hash once.

**Test.** `TestModelsThatShareSlicesNeedRoomForThemOnlyOnce`.
