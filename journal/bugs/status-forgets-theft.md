# `status` and `doctor` saved nothing of a theft that a tracker told them of

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `run --offline` still gave the thief's reply afterwards.

**Cause.** Those commands, and the check that `join` makes of an invite, talk to the trackers without starting a node, and only a node saved what it heard.

**Fix.** Each saves a charter that declares a theft for the machine's chatter and donor, as [a refused node](denied-volunteer-misses-theft.md) does. So `join` never saves an invite from after a theft without the news of it.

An invite alone still disowns nothing, as when it is given to `run --offline --join`. It is not signed, and its epoch also rises when a tracker moves, after which a model must go on working offline.

**Cost.** After a change of keys or trackers, `status` and `doctor` fetch the catalogue too, until a node on the machine has. A node that is running offline takes the news only at its next start.

**Test.** `TestACommandThatOnlyAsksATrackerRemembersATheft`.
