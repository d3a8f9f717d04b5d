# One chat that was getting chunks hid the starvation of another on the same node

**Fixed.**

**Found by** an outside test of [the fix for a starving newcomer](newcomer-starves-behind-honest-crowd.md).

**How it showed.** A `serve` had two chats with different models. The one whose only holder was busy with a dozen others got nothing, and failed with `no reachable holder` after 62 s.

**Cause.** Starvation was measured for the whole node, so any chat's chunk ended it. Patience is counted for each chat.

**Fix.** A slice is already hurried when its chat has had nothing for a third of its patience. Such a slice now starves by itself, at each source that owes it and has sent nothing meanwhile.

**Test.** The story of the hurried slice at a besieged source in `priorities.txt`, among the scheduler's scripts.
