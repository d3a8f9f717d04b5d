# Passing a new model on

**Decision, which stands.** While nobody chats with a new model, first copies go to donors in proportion to what their uplinks can pass on, also behind NAT.
Two donors that copy from one holder trade chunks. The seed still sends each slice once.

## The problem

A staged `real-launch` had left its seed after 184 s, but had three copies only after 835 to 998 s, and `release --when-ready` waits for that. We printed each donor's orders and debts every minute, and saw three causes:

- The seed's window was larger than all the donors' slots together. So every slot was filled, and the weighted draw decided nothing. Donors with 10 Mbit/s were left as the only holders of 230 to 260 slices, and those with 500 Mbit/s of 320 to 610.
- Orders were drawn at random, so the receivers' slots all ended up waiting at the slowest holders. The fast uplinks were under 10% loaded, with hundreds of slices to pass on.
- First copies went only to dialable donors. One of the three fast uplinks was behind NAT, and did nothing.

We had suspected that donors had not measured their uplinks, and that the idle seed should be asked again. The first was a small part, and the second was not needed.

## What each rule gains

These are simulated, once for each random seed. Times are in seconds, until every slice has three copies. Outside `real-launch`, the seed needs 112 s to send the model once, and the swarms are those of [the earlier page](off-the-seed.md),
except that the tricklers' companions have 100 Mbit/s.

    kestrel-lab sim scenarios/real-launch.yaml --no-profile --staged 1500 --until 1400 --seed 11

| | `real-launch`, three seeds | 60 mixed, two | 200 homes | 40 homes | 40 trickling, three |
|---|--:|--:|--:|--:|--:|
| before | 998, 835, 908 | 128, 152 | 132 | 138 | 137, 128, 175 |
| **all rules** | 209, 216, 210 | 120, 120 | 128 | 126 | 128, 127, 131 |
| but a donor that is behind still gets first copies | 1,051, 975, 939 | 121, 120 | 133 | 126 | 127, 127, 132 |
| but none goes behind NAT | 350, 211, 309 | 121, 120 | 128 | 126 | 128, 127, 131 |
| but a donor that finishes nothing is like any other | 209, 216, 210 | 120, 119 | 128 | 128 | 188, 174, 188 |
| but holders' queues have no limit | 211, 213, 205 | 120, 121 | 128 | 127 | 128, 128, 131 |
| but second copies have two slots, not four | 208, 216, 207 | 120, 121 | 128 | 127 | 127, 125, 129 |
| but receivers do not choose different chunks (first seed) | 210 | 120 | 139 | 135 | 132 |

The queues and the slots gain nothing for three copies. Without either, `real-launch` has its first copies after up to 196 s, against 186. We think that the fast donors then take more second copies, which fill their downlinks.

One case got worse: 100 donors with 25 Mbit/s each way have three copies after 177 s, against 170.

## Wrong guesses

- **Limit the holders' queues, and the rest will follow.** By itself that took over 1,400 s. The slow donors still had as much to pass on, and one died with it.
- **A donor owes the slices that it alone has.** Slices then piled up on pairs of slow donors, and `real-launch` took 310 to 370 s. Charging third copies too gave 232 to 247 s.
- **Twice the average debt is a fair limit.** The average itself gave 212 to 218 s. We kept a quarter of slack, so that equal donors are not told apart by noise.
- **Leave out the uplinks that have not been measured.** A fast donor measures its uplink only when that is full. Meanwhile the slow ones were all equally behind, so none was passed over,
  and one swarm took from 107 s to over 200 s by luck. More slots for unmeasured donors did not help. Counting each as sixteen in the average gave 108 to 109 s on four seeds.
- **Receivers that are connected will trade.** Dialling each other gained nothing. Each asks for chunks in order from its own starting point, so one catches the other up, and then both ask the holder for the same ones.
- **A donor that finishes nothing for 16 s is slow.** With uplinks of 10 Mbit/s that is every donor. The limit now grows with the swarm's time for a slice.
- **A sharper draw for first copies** (the tenth power, for the fourth) changed nothing.

## What liars gained

The rules at first believed each donor's stated uplink in two places. Both were found by reading, and shown on the planner with 1,000 slices and about 40 donors (`passon_test.go`).

| one liar | before these rules | with them, at 611f9d0a | now |
|---|--:|--:|--:|
| is not counted, and claims the whole model at 1 byte/s: time to three copies | 30 s | 2,505 s | 30 s |
| claims a huge uplink, and passes nothing on: its first copies | 127 | 836 | 127 |

- **The limit on holders' queues is gone.** It let a slice's only claimant hold all copying of the model to two orders at a time. Believing only counted donors would still have let one of those hold up its own eighth.
- **The boast raised the average,** so every honest donor seemed behind, and the last resort was the only choice left. Now a donor that owes an eighth of the model is passed over whenever another is behind.

The staged `real-launch` then has three copies after 216, 214 and 210 s, against 210, 214 and 207 s at 611f9d0a (simulated, seeds 11 to 13). The other tables on this page were made with the limit.

## With chats

The tracker's rules apply only while nobody chats with the model. With them always on, donors received twice as much in `launch-small`, and its p99 excess was no better: 22.0 and 24.0 s, against 22.7 and 21.8 s before (seeds 21 and 22).
As they stand it is 21.0 and 22.6 s.
In `real-launch` it is 197 and 185 s, against 213 and 192 s with the rules off (seeds 101 and 102). Staged for 240 s, it is 189 and 179 s.

## The real program

    go run ./lab/launch -donors 200 -seed-mbit 30 -slices 25 -room 6
    go run ./lab/launch -donors 200 -seed-mbit 300 -slices 200
    go run ./lab/launch -donors 200 -seed-mbit 1000 -slices 700 -room 3.6

The donors are new, on home links with 30 ms between any two, and keep their slices in memory. Three or four swarms ran at once, each on its own share of 32 quiet cores.
Each figure is the time over the least possible for one copy, until every slice has one copy / three. Each was run once, unless it is given twice. The bars are 1.15 for one copy, and 1.2 for three at 1 Gbit/s.

| seed, and the least time | donors | 9144a3cb | 258b4a5e |
|---|--:|--:|--:|
| 30 Mbit/s, 140 s | 4 | 1.06 / 1.18 | 1.05 / 1.17 |
| | 40 | 9 of 25 slices had no copy at 1.25 | 1.05 / 1.10 |
| | 200 | 8 of 25 had none at 1.25 | 1.05 / 1.13 |
| 300 Mbit/s, 112 s | 4 (`-room 3 -copies 1`) | 1.16 | 1.07 |
| | 40 | 1.05 / 1.26 | 1.06 / 1.20 |
| | 200, on 20 cores | 1.16 / 1.28 | 1.06 / 1.14 |
| | 200, on 10 cores | | 1.16 / 1.23 |
| 1 Gbit/s, 118 s | 200 | 1.12 / 1.29 | 1.05 / 1.15, and 1.06 / 1.16 |

On 10 cores the links lagged by 22 ms, against 1 to 4 ms in the new program's other runs, so that swarm was short of CPU.

**The roofline.** Packet headers and the first order's 2.2 s give 1.05. The last holder then needs 6.7 s to send its slice once, which gives 1.11 for three copies at 1 Gbit/s. We are 5 s from that.
The idle seed could send the last copies, but donors would need a new kind of order for it, and the tail does not grow with the model. We did not try it.

## The slow seed again, without the limit on queues

These ran one at a time, on four cores of a busy machine, with the 30 Mbit/s seed and with slices on disk. Every run is given.

| donors | 258b4a5e | f80c34c0 |
|--:|--:|--:|
| 4 | | 1.05 / 1.15 |
| 40 | | 1.05 / 1.12 |
| 200 | 1.06 / 1.10, and 1.06 / 1.11 | 1.06 / **stuck**, then 1.06 / 1.11 twice |

**In the stuck run, the last slice stayed at one copy,** and no order was out in the four minutes until we stopped it. Each of the 200 donors has room for only one slice, and most slices had nine copies or more, so the disks were full.
We blame the new donors' trials, which `trialSource` lets make spare copies while the model spreads. Nobody is trusted there, so no spare copy makes way. The other four runs also ended with about eight copies of a slice, and only a few donors to spare.
They are too few to tell the two commits apart. This is not fixed.

**Short of CPU, slices finish in bursts.** On overloaded cores, 40 new donors once had only 10 whole slices when the seed had sent 19 slices' worth. On cores with time to spare, f80c34c0 had 22 of 24, twice.
We then put that swarm on two cores, beside 24 busy loops. It stayed at 3 whole slices from 30 to 71 s, while the seed went from 4.7 to 10.5 sent, and it ended at 22 of 24. So the bytes were not lost.
Both gaps are about the window's eight places. We think that the seed serves the next donor whenever the one whose turn it is asks late, which keeps its uplink full. We did not trace that.
