# `withdraw --join ID` succeeded, but took the model out of another swarm

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** An operator named a trial swarm with `--join`, and the real one lost its model.

**Cause.** The operator's commands act on the swarm that is run from the data folder, and never looked at `--join`.

**Fix.** Before any of them runs, a typed `--join` that names another swarm is refused, with a pointer to `--data`. A saved setting or a variable is not, since those say which swarm the machine chats in.

**Cost.** None.

**Test.** `TestAnOperatorsCommandActsOnNoSwarmButTheOneThatIsNamed`, and the script `join-flag-changes-the-wrong-swarm`.
