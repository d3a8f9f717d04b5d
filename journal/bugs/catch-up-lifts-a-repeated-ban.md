# `catch-up` lifted a ban that the operator had just made

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A backup had a ban that the swarm had since lifted. The operator restored it and banned that network again, and `catch-up` lifted the ban.

**Cause.** Catalogues were joined by comparing them with their common ancestor, in which a repeated ban is no change. A ban that the swarm had made and lifted since the backup even gave the very same catalogue.

**Fix.** While it may be behind, a folder notes the bans, the enrolments and the end of trust in everyone that it is asked for. `catch-up` keeps those, unless it is given `--keep swarm`. Notes that come with a backup are ignored.

**Cost.** `history/provenance.json` gains a field, which earlier versions ignore.

**Test.** `TestCatchingUpKeepsThePrecautionsTakenInARestoredFolder`.
