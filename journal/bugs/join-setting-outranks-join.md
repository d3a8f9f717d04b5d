# A `join` in the settings file outranked a later `kestrel join`, which still said that it had joined

**Fixed.**

**Found by** reading the code, and by an outside test of the operator's commands.

**How it showed.** Later commands went on using the first swarm. So they did with `KESTREL_JOIN` set, and a packaged donor with `join` in its file of defaults stayed on a revoked invite.

**Cause.** The command saved its invite in a file that ranks below all three.

**Fix.** It removes the setting, and its invite comes before one in the defaults, which a node then says at its start. It cannot change a variable, and so says that later commands will follow that until it is unset.

**Test.** `TestJoinOutranksASavedInviteAndWarnsOfTheVariable`.
