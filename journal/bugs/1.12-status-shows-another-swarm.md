# `kestrel status` told an operator of another swarm's copies

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** An operator who had once joined another swarm was told that a model with no donor was ready to announce.

**Cause.** The swarm that was joined last came before the one that is run from the folder.

**Fix.** `status` and `tracker` use the operator's own swarm unless `--join` names another, and `status` says which swarm it shows.

**Test.** `TestStatusShowsTheOperatorsOwnSwarm`.
