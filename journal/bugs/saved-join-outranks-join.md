# A `join` in the settings file outranked a later `kestrel join`, which still said that it had joined

**Fixed.**

**Found by** reading the code.

**How it showed.** Later commands went on using the first swarm. So they did with `KESTREL_JOIN` set.

**Cause.** The command saved its invite in a file that ranks below both.

**Fix.** It replaces the setting too. It cannot change a variable, and so says that later commands will follow that until it is unset.

**Test.** `TestJoinOutranksASavedInviteAndWarnsOfTheVariable`.
