# Getting a new model out of the seed

**Decision.** A seed sends first the chunks that it has never sent, and refers other askers to the peers that got them.
The idea stands, but [a new scheduler](../scheduler-design.md) replaced this code.

**Problem.** Nobody knows which experts layer *n* + 1 needs until one chat has the whole of layer *n*. A seed that shares itself fairly among the first ten chatters gives each a tenth, so the front moves at
a tenth of its speed, and everybody behind it waits. With the baseline's policy, simulated, the front of `launch-small` moved at 200 Mbit/s of the seed's 1000, and the slowest turns were the first arrivals.

**What the seed does now.** It sends a chunk that has never left it before any that has. Among equals it prefers a fast uplink, and the chat that it is already serving. The rest are soon told who got the chunk.
Volunteers did much the same with a slice that few neighbours have; in a large swarm [that did harm](following-the-front.md), and they now only prefer fast uplinks.

Simulated p99 on half of `launch-small`, one change at a time (noise is about 3 s):

| | with | without |
|---|---|---|
| Preferring fast uplinks (two seeds) | 32, 49 | 43, 62 |
| Letting peers prefetch scarce slices from the seed (two seeds) | 32, 49 | 37, 74 |
| Telling followers of unfinished slices (two seeds) | 31, 41 | 42, 47 |
| Donors joining a rush (two seeds) | 31, 41 | 38, 46 |
| Volunteers rationing scarce slices (three seeds; in the lab, 46 and 53 against 50 and 57) | 42 | 45 |

**Donors in a rush.** Their idle uplinks are most of the swarm's upload at the start, but whatever they fetch comes out of the crowd's share.

- Letting a donor fetch whenever its uplink was idle, with half of what it sent as further credit: slow donors took far more than they ever gave back.
- A further 15% of what it had sent: 79 s against 68 s at a tenth of `launch-night`.
- **What its uplink pays back in 15 s, and at most twice what it has sent.** 8 s and 25 s were no better. (It is 7 s since stakes [follow the front](pioneer.md#at-full-size).)

**Copying was in the way.** The second and third copies of a new model ran as repair, with a reserved quarter of every uplink, while the seed still held them all. In a rush they now wait for idle uplinks.

**Flat routing.** If chats use most experts of the layers that they have reached, donors are offered the later layers too, before anyone asks. On a reduced `real-routing`, simulated: 83 s against 87 s, which is within noise.
We kept it because it lets the seed's first copies run ahead of the front.

## What is still slow

**The front of a large crowd**, and a crowd on fast links, needed [a pioneer](pioneer.md).

**A small swarm.** When the seed itself is the bottleneck, as in `true-size`, we are far from the ideal. Its whole model is needed, which is 102 s of the seed. A cold slice's first copy goes to whoever asked, usually on a 25 Mbit/s uplink,
which needs 6 s to pass it on; so others go back to the seed, and a third of what it sends is repeats. None of these moved the simulated p99 (98 s over eight seeds; the ideal's is 36 s) by more than 10 s: a higher price on repeats,
no pioneer, first copies for donors ahead of repeats, more weight on fast uplinks.

Sending common slices last, and weighing lateness fully, later brought it to 68 s. Next we would have the seed hand such a first copy to a fast donor, and send the asker there.
