# One lane that stalls makes a chat fail beside a healthy seed

**Found by** an outside test of [bonded TCP](../bonded-tcp.md), before any release had it.

**Class.** Broken promise. E1: no turn fails while its slices have a holder.

**Trigger.** A chatter has no UDP, and a firewall forgets one lane of its bond with the seed, without a reset.

**How it showed.** The chat failed with `no reachable holder` after 60 s, 5 times of 5. The chatter never hung up.

**Cause.** A bond waited for a missing frame for ever, and left it to the scheduler to hang up on a silent peer. But the answers to its pings came over the first connection, and piled up behind the gap. Bytes that arrive out of order count as a sign of life.

**Fix.** A bond breaks when a frame has been missing for 6 s in which no lane has delivered anything, and the peer is then dialled again. A gap alone is not enough, since on a very slow path an honest one lasts longer. A first attempt looked only when a short message arrived, and the script still showed 27 s without weights, so it is a timer.

**Test.** `TestALaneThatStallsBreaksItsBondThoughShortMessagesArrive`.
