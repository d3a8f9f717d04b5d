# Work that does not grow when it is late

**Decision.** A node measures how late its own wake-ups are. From 40 ms it counts as *overloaded*: it keeps to the sources that it has, dials one peer at a time and waits
longer for it, moves asks only as a last resort, sends larger batches, and plans and gossips less often. A node with CPU to spare is not affected. This stands (197ccf0).
Since 5635aeef, lag counts only while 15% of recent wake-ups are late, so that [a stall is not taken for overload](#stalls-are-not-overload).

## The problem

`launch-small` needs 5.5 to 6 cores for its busiest minute. On 2 cores it should take about three times as long. Instead it collapsed. 55b2be3 had delivered 69 GB of 490 after
five minutes, and dddeee0 had delivered 98 GB and failed 40 turns. That is about a tenth of the chunks for each CPU second that they get with enough.

A profile of the collapse showed that **over half of the CPU went on handshakes**, and under a tenth on moving chunks. The loop was this:

1. A late node sees its sources deliver slowly, and cannot tell that the fault is its own. So it dials more, up to 32 at once.
2. Each handshake runs late. After a second the node begins another over the other transport, and then asks for a call back.
3. After 4 s it gives all three up, when most of their cost has been paid, and dials again.

We had suspected hedges first. They came second: with dials cured, nodes still cancelled 1.4 to 1.7 million of their 2.2 million chunks.

## The options

All runs are of `launch-small` on 2 cores of a virtual machine, one run each. The machines' speed varied by a third from one quarter of an hour to the next,
so only rows within a table were run side by side. The exception is the first table, whose rows ran on two machines.

| on the scheduler of dddeee0 | GB delivered by 230 s |
|---|--:|
| nothing | 88 |
| measure the lag; from 100 ms wait longer, hedge less and batch more | 137 |
| that, with all three of: two dials at a time, longer waits in a dial, and no search for more sources while a neighbour has the slice | 225 |
| the same without the limit on dials (one turn failed) | 276 |
| the same without the longer waits | 302 |
| the same without the rule on searching | 348 |
| all three, from 40 ms and with one dial at a time | 365 |

The rows that leave one rule out ran on the faster machine, so they cannot be ranked against the row with all three. They show only that any two of the rules end the collapse.
We kept all three, since each removes work that is plainly wasted. From there on we compared the CPU for a chunk.

| | µs for a chunk | chunks cancelled | p99 excess, s |
|---|--:|--:|--:|
| the last row above, on the scheduler of f6eb299 | 337 | 1,410,000 | 287 |
| hedging only as a last resort, and asking for whole batches | 288 | 170,000 | 189 |
| that, with larger batches, rarer plans and fewer alarms | 267 | 220,000 | 177 |

| | µs for a chunk | failed dials | p99 excess, s |
|---|--:|--:|--:|
| overloaded from 100 ms, with two dials at a time | 307 | 15,000 | 224 |
| from 40 ms, with one | 242 | 4,000 | 131 |

| | µs for a chunk | p99 excess, s |
|---|--:|--:|
| lag is forgotten in 4 s | 240 | 144 |
| the same, and one late wake-up is believed in full | 241 | 143 |
| **lag is forgotten in 10 s** | 222 | 112 |

A threshold of 25 ms gained 4% more. But large runs that are not void reach that lag, and so may a laptop's timers, so we left it. We also do not believe a single late wake-up.
That costs nothing here, and a node that was paused is itself again at once.

## Wrong guesses

- **That a starving node should dial more.** With one dial at a time, a node might try the same dead holder for ever, so we let it add a dial for every 3 s without a chunk.
  That fed the loop. One newcomer spent 100 s dialling, and failed its turn. It now dials one at a time, and as a last resort takes the holders in a random order.
- **That every node would see the overload.** Linux wakes a light process promptly even when the machine is full. The typical node saw about 100 ms while the worst saw 1.5 s.
  A light node therefore believes that all is well, dials 32 peers, and becomes a heavy one. That is why a low threshold and a long memory gain most.
- **That the simulation could check it.** Computing costs no time there, so no node is ever overloaded. The evidence is from the lab, and `schedule/lag_test.go` pins each rule.

## The result

The bar is no failed turn on half of the CPU that the swarm needs, and 85% of the chunks for each CPU second that it gets with enough. These are bcdcc5f, on three virtual machines, with real disks.

| seed | 8 cores: µs for a chunk | p99 excess, s | 3 cores: µs for a chunk | p99 excess, s | chunks for each CPU second | failed turns |
|---|--:|--:|--:|--:|--:|--:|
| 41 | 308 | 23.7 | 230 | 35.3 | 134% | 0 |
| 42 | 348 | 27.5 | 246 | 49.6 | 141% | 0 |
| 43 | 326 | 20.3 | 223 | 28.6 | 146% | 0 |

On 2 cores, which is about a third of the need, seeds 44 and 45 took 242 and 229 µs, with a p99 excess of 139 and 133 s and no failed turn. The lab calls all such runs void, since their lag is high.

    GOMAXPROCS=8 taskset -c 0-2 bin/kestrel-lab run scenarios/launch-small.yaml --no-profile --seed 41 --out out/starved

`GOMAXPROCS` only keeps the lab from refusing so few cores. The figure is `host.cpu_us_per_chunk` in `report.json`.

Where the CPU only just suffices, nothing is lost. Side by side at a lag of 25 ms, on a third of the swarm, p99 excess was 21.0 s with the change and 22.1 s without.

## Stalls are not overload

A drawn launch's mean excess rose by 24% in two lab runs whose timers were 43 ms late, and not in simulation. So we told every simulated node that its lag was 45 ms, without delaying anything.
These are p99 / mean excess in seconds.

| | as usual | overloaded, with no real delay |
|---|---|---|
| `flat-launch-512`, shortened; the mean of seeds 112 and 113 | 26.1 / 4.9 | 46.5 / 11.7 |
| `flat-launch-406` with 4 layers | 16.0 / 6.4 | 42.8 / 20.9 |

**The cure costs as much as the whole wait,** so it must not be taken needlessly. No single rule is to blame. On seed 112 to 120 s, all together gave a p99 of 44 s.
It was 35 with hedging restored, 38 with dealing and the endgame, 39 with the true load, 39 with the usual batches, 40 with the usual plans and 41 with the search for sources.

Two late wake-ups within some seconds were enough to begin it, and any busy virtual machine has those. Doing less cannot cure them. A real shortage makes many wake-ups late, so that is now required.
A starved swarm is as safe as before: `launch-small` on 3 cores of a busy host, seed 41, gave 125.1 / 49.0 with the old test and 125.2 / 48.4 with the new, side by side, and no turn failed.
[The lab's log](archive/flat-routing-in-the-lab.md#is-the-lab-slower-than-the-simulation) has the other runs.

## What is left

- A newcomer's first dials leave before it has measured anything. [Their time-outs now stretch by themselves](bugs/11.1-attack-test-fails-when-starved.md), but only threefold.
- An overloaded node says that it is busy, but still accepts every caller. A mob is limited by [other means](hostile-members.md).
- The mode is all or nothing. Between 40 and 100 ms of lag, it might keep hedging and dealing.
- We did not run `launch-night` short of CPU.

## The tests on four cores

    taskset -c 0-3 go test -race -count=1 -p 6 -timeout 20m ./...

At dddeee0 this failed one test, in which a late tracker turned a dial away. [That code has been replaced](datagram-sessions.md). At 262b7d3 all 75 packages passed, in 14.5 minutes, with no test loosened.

A later run shared its cores with much other work, and its disk filled up. Four tests failed for want of space, and under Wine one process failed to start. `TestProbesCrossEveryPath` failed too,
and does so again on a fifteenth of a core. Its probes are answered there, but the node cannot use half of its rate, so the governor rightly does not raise it. We left that test as it is.

With room on the disk, all 77 packages then passed in 11.5 minutes, at dffe339 with the change of 482326b.
