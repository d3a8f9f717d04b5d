# Fair shares that an honest crowd can afford

**Decision.** An uploader serves the latest chat first, but every waiting network keeps a small share.
Networks that together take most of the uplink, and claim to be far later than the others, give way. This stands.
[Which networks those are](the-five-busiest.md) has changed since. It now [covers claims that helpers repeat](sponsors.md), and [the bars for attacks have changed](hostile-bars.md).

**Problem.** An uploader serves the latest chat first, and lateness is the chat's own word. A few networks that claim to be very late can starve everyone else.
But any guarantee to the others is paid for by the slowest honest turns, because it is uplink that they cannot use to catch up. The figures in this first table are simulated.

| rule | cost to honest swarms | against liars |
|---|---|---|
| None but a floor of 3% of an equal share | | an honest chat starved for two minutes |
| A floor of 30% of an equal share | p99 ratio 2.08 against 1.95 | too little for five networks, which need 67% |
| A network with over a sixth of the window gives way to any lighter one (43be061) | +3% on drawn swarms, +10% on `launch-small`, +16% on `true-size` | holds |
| The same, only if it claims to be 30 s later than the lighter one (d59e1cd) | little, but see below | holds; a smaller lie costs at most 30 s |
| **The same, only if the heavy networks together have over 60%** | 1.72 against 1.70 with no curb | holds against networks that are all heavy |

The fourth rule looked free until we ran `launch-night`, at 8% of its size. The chat at the front of a new model needs half of the seed, and is far later than the newcomers. Held to a sixth, it held up
everyone behind it: p99 excess was 86 s, and 54 s with the last rule and the other changes of 3e1a2ec. The old scheduler gave 107 s.

A network is charged for the time that its chunks spend in the window, so one that acknowledges nothing pays for the room that it takes. The least charge is that of a prompt flight, so receipts sent early do not make chunks free.

Networks that acknowledge nothing kept the window for two seconds whenever it had room, which slowed an honest chat tenfold. A light network may now pass a window that they hold.
A network is also heavy only if it has half as much as the heaviest, so one liar leaves an honest chat a third.

With real nodes and 250 hostile identities on four networks (`make hostile`; one run each, on a busy machine), an honest chat took this many times as long as beside four honest networks. The bar is 1.5, and it is missed.
At a launch the seed is the only source. In a settled swarm donors have the model, and a repair is timed too: it takes 4.4 s beside honest networks.

| attack | at a launch | settled | repair |
|---|---|---|---|
| claim to be late | 1.4; 2.0 in an earlier run | **5.4** | 12.5 s |
| acknowledge early | **1.9**; 3.5 in an earlier run | **6.1** | 12.5 s |
| read nothing and redial | 1.5 | **3.9** | 7.7 s |
| leave frames unfinished | 0.3 | 1.2 | 5.4 s |
| send unasked chunks | 0.3; before such chunks ended the connection, a chat failed | 1.2 | 8.0 s |

The other five attacks were run only at a launch, on an earlier commit, and gave under 0.4.
We think that the settled swarm does worse because honest networks soon have what they want and stop asking, while attackers never do. The slowest chat took 6 to 9 s under those three attacks, in either kind of swarm.

An honest newcomer can wait as long as the crowd is late, which may be more than its patience. One simulated swarm failed four turns so. A chat that has had no chunk for 15 s therefore claims more and more.

**What this does not stop.** An attacker with two heavy networks and two light ones stays under the 60%. So does one with many networks. An honest chat then has its floor, and what it gains by claiming more as it starves.
[Hostile members](hostile-members.md) has the measured slowdowns.
