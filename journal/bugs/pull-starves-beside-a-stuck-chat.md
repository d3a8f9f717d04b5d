# A pull got nothing from a busy holder while its node's chat waited for something else

**Fixed.**

**Found by** a review, and then shown in the scheduler's scripts. It has not been run on the real programs.

**How it showed.** A chat waited for a slice that nobody had. A pull of the same node, whose only holder was busy with others' chats, got no chunk in the time in which it gets one alone.

**Cause.** While a chat waited, its growing urgency was repeated only to the sources that owed that chat a chunk. The pull's source never heard of it.

**Fix.** It is also repeated to a source at which a pull is starving.

**Cost.** One more small message every few seconds to each such source.

**Test.** A story in `schedule/testdata/scripts/priorities.txt`.
