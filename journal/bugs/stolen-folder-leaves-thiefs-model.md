# `rotate-key --stolen-folder` hid the theft from members, and could lose the tracker's new key

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Members with named invites were shut out before they heard of the theft. A kill left a listed tracker whose key nobody had. On a replacement machine the stolen tracker stayed listed without a word. A prompt restart cut off volunteers who had not yet heard of the new keys.

**Cause.** One catalogue did everything, and the new keys were saved after it.

**Fix.** The theft is announced ten seconds before the invites are revoked, and the command waits as long again before it says to restart. It refuses if no tracker answers. The new keys are saved first, and the next start or run puts them in place. The command names each tracker that stays, and how to remove it.

**Cost.** The command takes twenty seconds. A swarm that needs over ten seconds to pass a catalogue on must wait longer before the restart, or its slowest volunteers need a new invite.

**Test.** `TestTheThiefOfADataFolderIsLeftNothing`.
