# Which networks must give way

**Decision, which stands.** An uploader takes the five busiest of the networks that claim to be 30 s later than some waiting chat. If they have had
two thirds of the uplink together, they give way. That replaces the two conditions by which [fair shares](fair-shares.md) called a network heavy, and adds none.
At a volunteer the share [has since become a quarter](bugs/two-attacks-reach-their-bar.md), and a chat that is prefetching counts as waiting.
They must also [have had one slice](thin-swarms.md#the-curb-on-liars-held-the-leader-back), and [a lateness that six networks claim is believed](carrier-nat.md).

**Problem.** `make hostile` missed [its bar](hostile-bars.md) in three runs of three at f6eb299. That commit had made the honest crowd kinder to a chat, from 6.3 times to
between 3.6 and 4.4, and the bar follows the crowd. The attacks were as bad as before: 4.4 to 6.0 times.

We guessed that the uplink's clock did not know of the donors' caps, and it did. A log of each choice showed the curb switching itself off in the middle of a chat. A network was heavy only with a
sixth of the uplink and half as much as the heaviest. Four networks get unequal numbers of connections, so one or two were usually light, and the rest then came to less than 60%.

**Options.** The attacks are `claim to be late` and `acknowledge early` in a settled swarm, and each figure is one run. The honest swarms are simulated, with no usage profile: the 29 of drawn swarms 7101 to 7160 that need no trace,
and large swarms 7201 to 7208. Their figure is the change in the p99 ratio, which is about 1.57 and 2.05, with one figure for each draw of the nodes' luck.

| who gives way, and beyond what share | slowest chat under attack | small swarms | large swarms |
|---|---|---|---|
| each with a sixth, beyond 60% (f6eb299) | 7.4 to 8.4 s | | |
| the same, beyond 50% | 6.3 s | not run | not run |
| the four busiest, beyond 60% (d949d38) | 3.7 and 4.2 s | +0.009, +0.013, +0.034 | −0.104 |
| the five busiest, beyond 60% (8aaf119) | 3.4 and 3.0 s | +0.033, +0.068, +0.058 | −0.077 |
| the five busiest, beyond 70% | not run | −0.012, +0.007 | not run |
| **the five busiest, beyond two thirds** (b1041b9) | 4.7 and 4.2 s | −0.013 | not run |

One such change has an interval of about ±0.04, so only the cost of five beyond 60% is certain. `launch-night` at 8% of its size changed by −0.05 of 4.6, on four seeds, with four or five.

- With four, five equal networks starved a chat, which the old rule had prevented. One of them was always outside the four.
- At 70%, one liar left a chat less than the third that a test requires. We kept the test.

**A hole that the sponsors had opened.** A requester was judged by its network or its [sponsor](sponsors.md), whichever had taken more. Four networks could all name one sponsor, and claim to be as late without it.
The sponsor was then the only heavy account, and giving way meant falling back on the same claim. A claim that a requester makes for itself is now always charged to its network (d7e9d2c). The figures for five include that.

**What this does not stop.** Six networks can keep some identities outside the curb at every moment. We reasoned that out and did not run it.
So could four that spread their asks over several false sponsors, [until networks were also ranked by themselves](bugs/9.8-four-networks-with-false-sponsors.md).
