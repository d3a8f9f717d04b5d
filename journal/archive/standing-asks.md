# Asking for chunks: deadlines, and when to ask twice

**Decision.** An ask waits at its source until it is answered, and each source gets the most urgent chunks that it can deliver in time.
The idea stands, but [a new scheduler](../scheduler-design.md) replaced this code.

**Problem.** Four fifths of the swarm's upload is on a fifth of its peers. A slice must come from many sources whose speeds differ fifty-fold and change by the second, and its last chunk sets the time.

**Design.** Asks stand at a source until answered, so waiting costs no messages. Every want has a deadline, and a source gets the most urgent chunks that it can deliver in time. That one rule splits a lone slice in proportion
to speed, and in a long download pushes slow sources to slices that are not needed yet.

**Moving late chunks** went wrong three ways (simulated, "cold" and "half" as in [the simulation](../simulation.md)):

| rule | chunks received twice, by 100 / 300 / 500 Mbit/s nodes |
|---|---|
| Move whenever another source looks 120 ms quicker | 7.5 / 3.6 / 4.4% |
| The gain must also exceed the work that the downlink has in hand; small batches when a slice is alone | 0.5 / 1.5 / 3.0% |
| The same, once sources knew their own uplinks | 0.1 / 0.5 / 0.9% |

When its own downlink is the bottleneck, every source looks late, and a move only makes that worse. The opposite mistake was never to move the chunks of merely likely slices: dozens sat one chunk short, and so were
useless to trade (49 s against 46 s).

**Messages cost more than bytes.** The baseline made about three writes a chunk, at some 150 µs each. Batches of up to eight chunks, and news that rides along or backs off when nobody uses it, brought that to about one. Batches of 16
saved a further 15% of writes and cost 2 to 10 s of p99, so we stopped.

**Liars.** A peer's claims are believed until it first refuses without ever having delivered. Trackers name less and less often a peer that has never sent anything; before that, boasters filled every answer, since their uplinks
looked idle. We first also turned away a peer that had sent a corrupt chunk. On `bad-night` the slowest turns were then those peers' own, at up to 174 s, as nobody would serve them. Now they are served, and never asked.
