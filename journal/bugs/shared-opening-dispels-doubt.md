# An opening that two versions shared chose the wrong one, where the turn should have been refused

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The new version had answered the same question, and had begun with the same 16 bytes or more. It then took over an old conversation on a private machine that had restarted, and one whose reply was stopped and whose history was trimmed.

**Cause.** An opening passed for knowledge of the reply, and an opening after the whole history hid the other version's after the last message.

**Fix.** An opening dispels a private machine's doubt only if that reply was really cut off. If two versions have given the opening, and no whole reply tells them apart, the turn is refused.

**Cost.** On a private machine that has restarted since a replacement, a turn is also refused if the client has cut or edited the end of a reply that was finished.

**Test.** `TestAnOpeningThatTwoVersionsMayShareLeavesTheDoubt`
