# A third check from outside

**Decision.** The checker's storms include attackers, llama.cpp and stolen keys, and a reference page lists what checks each promise. Both stand. This page is the log of those runs.

**The problem.** [The second check](outside-check-2.md) left out attackers, llama.cpp and the keys. The only run on separate machines had no NAT, the simulation of churn
had no rot and lasted a month, and nobody had tried the README on a bare machine. The scheduler and the transport had changed again too.

[The list of promises](../../docs/contributing/promises.md) is now a reference page, and a test fails when it names a test that has gone. The old list, in a journal page, had gone stale
with each rewrite. Writing it showed that nothing checked the README's first claim, that prompts stay on the machine. `TestNoWordOfAChatLeavesTheMachine` does now, and fails when a leak is planted.

## The storms

`sudo make check SEED=N` has three more kinds of trouble.

| what | how | the record must show |
|---|---|---|
| A mob | 24 names on four networks carry out the ten attacks of [test/hostile](../../test/hostile), one after another, all through the storm. Each network has 2 Mbit/s. | No turn fails for it, and no false copy counts. |
| llama.cpp | Four more chatters run the trained model, with room for half of it. They suffer every fault, and their engine is killed too. They sample with a fixed seed, since the model has few greedy replies. | Each reply is the full file's. Only the turn under way may fail when its engine dies. |
| Keys | The signing key is replaced every 50 s, and every node keeps the first invite. Afterwards a thief signs a model of their own, and the root key takes that back. | Every chatter follows the thief, then the operator, and never the thief again. |

Each ran on a virtual machine of 8 cores, except 71401. No reply was wrong.

| seeds | code | right turns | faults | broken promises |
|---|---|---|---|---|
| 71132 to 71134 | `5f10466` | 76,723 | 1,838 | none |
| 71234 | `e7500db` | 29,426 | 526 | none |
| 71332, 71333 | a draft of the new scheduler | 53,344 | 1,182 | none |
| 71401 | `3dee18c` | 25,337 | 522 | none |
| 72100, 72102, 72104, 72105 | `f4004fb` | 108,139 | 2,245 | none |
| 72101 | `f4004fb` | 5,179 | 268 | **it stopped when `publish` failed** |
| 72103 | `f4004fb` | | | **three turns failed, and so did their repeats offline** |
| **72101, 72103, 72200, 72202, 72204, 72205** | `f4004fb` with `784d073` and `8018c1d` | **159,159** | **3,499** | **none** |

In the last six, 24,546 of the turns were on llama.cpp. After the seed and a third of the donors had died, every slice was on three disks again in 13 to 24 s, of the 30 allowed.

**72101 found a bug.** The operator's link was cut for 23 s just as `kestrel publish URL` began, and the command gave up. Every later read was tried for minutes, but the first only once.
`TestOpeningOutlastsASilence` fails without the fix. The price is that an address which never answers now takes some five minutes to be refused.

**72103 was most likely the checker's doing.** The trial that kills a third of the donors at once spares the last holder of any slice, but it looked only at the synthetic model. Afterwards both trackers said that one slice of the
trained model had no source, and no donor had deleted it. The record does not say who held it, so we cannot prove that it had its three copies. The trial now covers both models, and so also
requires three copies of the trained one at every stage, which it did not before. The same seed then passed, though a seed does not fix who holds what.

That slice is needed by five of the seven prompts that we tried, and yet no chatter had it on its disk. That fits [a bug that has since been fixed](../what-memory-hides.md): an expert which the engine kept in memory looked unused to the cache, and was evicted.

The attack with unfinished frames hardly ever left one standing: on links so narrow, it spends its time on frames that are too large and are refused. Only `test/hostile` tries it properly.

### Where the checker was wrong

The first three storms with these additions (seeds 71032 to 71034) failed, for three reasons. Two were the checker's.

- **Every sampled reply differed.** The API fills in the `top_k` and `top_p` that a model recommends, as its page says, and `kestrel run` does not. The checker now names them.
- **Nobody followed the thief.** `publish` only signs, and it is the seed that spreads a change. Without the step that waits for the theft to work, this trial would have passed and shown nothing. The thief now runs a seed.

The third failure was the product's, although we first recorded it here as the checker's. **A chatter on llama.cpp could not repeat its last turn offline, after a restart.**
We gave a false reason, and had the checker restart such a chatter before that turn. So none of the storms on this page checked promise 3 for an engine that had been running.
[Its own page](../what-memory-hides.md) has the true cause and the fix.

### Again, after the last fixes

The scheduler, the tracker and the store changed once more, and the checker [stopped excusing a repeat after rot](../rot-under-a-running-chatter.md). These storms had 8 cores each, on a machine that was shared with other work.

| seeds | code | right turns | faults | broken promises |
|---|---|---|---|---|
| 72911 | `20da5e4` | 26,730 | 620 | none |
| 72912 | `fd0f756` | 24,915 | 797 | none |
| **73001 to 73005** | **`3cb5149`** | **124,617** | **4,107** | **none** |
| 73006 | `3cb5149` | 26,231 | 706 | none, but we stopped it in its last trial for lack of time, and do not count it |

In the five, 17,777 of the turns were on llama.cpp, and 377 were answered with nobody in reach. Three copies were back 13 to 19 s after the seed and a third of the donors had died, of the 30 allowed.
Other turns failed as the promises allow: 1,102 under `kestrel pause`, 687 when their own chatter or engine was killed, 120 new prompts with nobody in reach, 103 whose model was replaced or withdrawn, and 5 under a ban.
The two checks below were not repeated.

## Sixty-four machines

[sixty-machines](../../scenarios/sixty-machines.yaml) is a flash crowd of 40 chatters, with 21 donors, two trackers, a seed and a new model of 75 slices of 20 MB. It ran at `f4004fb` on 64 virtual machines of two cores (four for the seed),
as [the lab's page](../../docs/contributing/lab.md#on-separate-machines) describes. Two volunteers in five were behind real NAT, every link lost 0.5% each way, and round trips were 60 ms.
The lab's figures are of the same nodes, links and arrivals, on calibrated links at `scale: 1000`. That changes the weights, and so each turn's slices, but the floors' sum by only 3%.
Each figure is one run of 120 turns, so p99 is the second worst turn.

| excess, s | p99, machines | p99, lab | gap | mean, machines | mean, lab |
|---|---|---|---|---|---|
| seed 11 | 47.6 | 31.1 | +53% | 15.2 | 11.5 |
| seed 12 | 63.8 | 38.8 | +65% | 19.6 | 12.0 |
| **seed 11, with faults** | **61.9** | 44.3 | +40% | 20.5 | 15.7 |
| seed 11, no loss on the machines | 46.5 | | | 13.7 | |
| seed 11, the scheduler of `cb4aa04` | 48.6 | | | 16.0 | |
| seed 11, at half speed | 79.2 | 73.0 | +9% | 25.5 | 24.8 |

**All 717 turns that we have a record of were right, and none failed.** In the last run one chatter's machine vanished, for a reason that we do not know, and took the record of its three turns with it.
Each of the other five ended with a power cut of all machines. Of 2,115 finished slices that were sought after a cut, none was missing or wrong.

**The faults**, within 160 s of the first arrival: 34 power cuts (the leading tracker, the seed, four chatters, seven donors, and then all 21 donors at once); two one-way partitions of 15 machines, for 20 s each;
seven donors' disks full for 75 s; 16 clocks off by 3 to 26 hours, and seven more set back 5 hours as they ran. A turn that a power cut ended was asked again, and timed from then.
The lab had the same deaths, on victims of its own choosing, and two-way cuts. It has no full disks or clocks.

**Why the gap is over 25%.** We first suspected the loss, but taking it away changed little. It is mostly the machines' processors. Their network is a tunnel in software, so a volunteer on 150 Mbit/s kept its two cores 70 to 85% busy,
and waited for them up to half of the time on a shared host. Those volunteers supply most of the crowd, and have most of the worst turns. With every rate halved, and arrivals and pauses
twice as long, the gap fell to 9%, and that of the mean to 3%. That is one run, with its worst turn still 29% over the lab's. Slower links also hide any cost that is fixed in seconds, such as a connection's start.
The lab's kernel links would tell the two apart, and were not run on this scenario. Chatters on the machines also received 1.13 times their floors by their own count, against 1.04 in the lab.

In this small crowd the new scheduler is no faster than the one before it, on the machines or in the lab, where the older one's p99 was 28.8 s.

## A year of churn, with rot

    go test ./internal/tracker/placement -run TestChurn/default -v -timeout 0 -days 365 -seeds 20 -first-seed 101

This is [the simulation of placement](../placement-policy.md): the real index and planner, 15,000 slices, 600 donors of which 15% die each hour, and no seed. Now a tenth of the donors
also have a tenth of their copies silently spoiled, each hour. A bad copy counts until its donor tries to send it, and the donor then checks its disk. Real donors find rot sooner, through chats, audits and scrubs.
A seed takes 13 to 28 minutes on one core.

| seeds | copies spoiled, each | slices that fell to zero | fewest sound copies | time with a slice below three | uplinks spent |
|---|---|---|---|---|---|
| 16 of the 20 | 9.7 million | **none** | 3 | none | 7.0% |
| 106, 115, 117 and 120 | 9.7 million | **none** | 2 | 30, 40, 30 and 10 s in the year | 7.0% |

It can lose slices. With six times the rot (`-rot 0.6 -days 10`), keeping just three copies lost 630, and our policy lost none but came down to one copy.
The simulation has no liars, its punches never fail, and its donors die independently, which real ones do not.

## The README on a bare machine

We made a minimal Debian 12 with `debootstrap`, and added Go and a clone. `go run ./cmd/kestrel demo` worked, in 46 s with its downloads. `make test` did not, even once `make` was there:

| what failed | why | now |
|---|---|---|
| No test ran. | The race detector needs a C compiler. | `make test` installs one. |
| The releases' two tests. | They need `git`. | Likewise. |
| The test with LangChain. | Debian's Node 18 lacks a global that it needs, and ours was Node 20. | The test provides it. |

All other packages passed there at `5f10466`, and those three tests at `e7500db`.
