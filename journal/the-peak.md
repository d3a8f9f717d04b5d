# Rare slices early, and uplinks that never run out of asks

**Decision.** In a crowd, a chat fetches the rarest slices that its prompt is sure to need as if its engine awaited them, and keeps a few chunks asked of every neighbour.
Uplinks announce when they fill or have room again, and time their batches by what the link really carries. A scarce miss may dial freely. This stands, but early slices and standing asks [have gone](the-receivers-rules.md).
A seed that gives way to a much later chat was built and removed; 191c42f4 has it.
It did not reach the aim, which was a p99 excess of 17 s in `launch-night`. [The next pass](second-copies.md) took up [what was left](#where-the-seconds-still-go).

**Problem.** After [the going rate](going-rate.md), 85% of all uplink carried needed bytes at the peak of `launch-night`, and the oldest chats were 15 to 25 s later than the rest.

All figures are simulated, without a profile, and one run each. Times are in seconds.

| name | run | one core takes |
|---|---|--:|
| the whole | `launch-night`, seed 101, `--until 240` | 15 to 20 minutes |
| the 0.4 | the same with `--fraction 0.4 --until 120` | 2 to 3 minutes |
| the fifth | seed 7, `--fraction 0.2`, to 120 or 150 s | 1.5 minutes |

A full run has 8,000 turns, so its p99 is about the 80th worst turn of the whole. The *level* is the mean lateness of the open first turns, weighted by their downlinks. It is the swarm's backlog, and is far less noisy than a p99.

## The result

| the whole | 18th worst | 80th worst | mean | level at 150 s | efficiency from 120 to 150 s, % |
|---|--:|--:|--:|--:|--:|
| 9144a3cb | 32.7 | 30.2 | 15.4 | | |
| before (9e2a28bc) | 30.7 | 25.1 | 13.2 | 13.1 | 87.3 |
| before, without outbidding | 37.1 | | 13.4 | | |
| all five changes | 29.6 | 23.7 | 12.9 | 10.7 | 90.4 |
| and the test for a crowd, and dials for scarce misses | 26.0 | 22.4 | 12.2 | 10.4 | 89.6 |

**Both of those runs had the seed giving way, and so had those in the next table.** The whole has not been run to 240 s since that was removed. Expect its worst 50 turns to be later.

The five changes cost 40% more messages and 15% more dials by 150 s.

| elsewhere, with the test for a crowd; p99 / mean | before | after |
|---|---|---|
| `launch-small` at 0.2, seed 101, **in the lab**, against 9e2a28bc | 21.7 / 6.7 | 18.8 / 6.6 |
| `launch-small`, seeds 101 and 102, summed, against 9144a3cb | 39.3 / 16.2 | 38.9 / 15.5 |
| `walled-in`, seeds 101 to 103, the same | 74.2 / 15.8 | 74.6 / 15.7 |
| `real-routing`, `bad-night`, `donor-exodus` and `cold-tail`, seed 101, the same | 234.3 / 70.7 | 231.2 / 69.1 |
| nine of the small drawn swarms that lost most without that test, against the same code with early slices off and 0.7 as contested | 300 / 101 | 301 / 104 |

`launch-small` with seed 101 had 18.3 / 7.5 at 9e2a28bc, and has 19.6 / 7.7 now. The endgame changed in between too.
## Each change

**Rare slices early.** Chats that fetch in the engine's order can serve only those that began after them. So the latest chats had the fewest sources, and no ordering of queues could even the wait out.
But a prompt's excess depends only on keeping the downlink full. By itself, on the fifth to 150 s, this took the p99 from 23.5 to 19.7, and the mean from 12.1 to 12.8. It needed three limits.

- With every sure slice allowed, four flat launches went from 260 to 364 in sum, because short prompts fetched wrong guesses before their first layer. A chance of 0.95, once the prompt has begun, gave 257.
- One turn failed, most likely because early slices kept its engine's from getting a chunk for a minute. They now stop after 3 s of that.
- False counts could have put any amount ahead of the engine's slices. A turn may fetch three bytes early for each that it awaited.

**Fresh loads.** A load travelled only with news of slices, so a donor that gained none was sorted into idle or busy for ever by its greeting. Announcing each change gained nothing by itself:
19.0 / 8.3 (p99 / mean) against 18.5 / 8.3 on the 0.4. But uplinks settle at whatever load counts as contested, and with that at 0.9 in place of 0.7 it gave 17.6 / 7.6, at 91.7% efficiency against 89.3.

**Standing asks.** Serving the latest chat first is all or nothing. At any moment most chats get 90% of their downlink and have no room in their windows, and few are hungry, so many uplinks have no hungry neighbour.
Four chunks asked of every neighbour gave 22.3 / 8.0 at 93.1% by itself on the 0.4, and 21.1 / 7.6 at 93.6% with fresh loads. So it helps the bulk, and hurts chats with lone misses.
In the whole it took the median chat on 300 Mbit/s from 7.4 to 5.7 s late at 120 s. Outside a crowd it does only harm: `cold-tail` went from 6 to 12 s. It now applies only while most neighbours' uplinks are busy.

**A clock that sees the link.** The governor reports what the uplink has just carried, and the clock runs at 96% plus twice the unused share. On the fifth to 120 s that took efficiency from 92.1 to 93.6%,
and the level from 8.1 to 7.6. Slow uplinks gain most. Without the governor's figure, using the rate at which writes return, the p99 went from 16.5 to 30.9.
Applied to background copies too, it delayed a model's first copies on slow downlinks from 115 to 129 s.

**A seed gives way (removed).** We had blamed the front's lateness on slow spreading. But the chat that leads was itself losing 0.27 s a second, and everybody behind it inherits that. Its batches waited in the transport, the clock
gave their turns to others, and nothing ever drained the queue. So we halved the clock while the link was full and a much later chat was held back. The leader lost 0.15 s a second: 11 s at 60 s, against 15.5.
The seed idled 13% of the time in place of 5%. At volunteers the same rule idled fast uplinks 4 to 5% more and gained the leader nothing.

**It lost overall.** In `flagship` the seed's throughput is the limit, and it took seed 101 from 137 / 95 to 153 / 119. On two tenths of that swarm, summed, it gave 38.3 / 25.5 against 36.2 / 22.0 without.
Giving way only for chunks that have never left the seed gave 37.1 / 24.5; only in a crowd, 39.3 / 25.2. `YieldGain` of 12 as well as the former gave 36.9 / 23.3, but the leader of `launch-night` was then 13.7 s late at 60 s.
It also helped liars: with `--exaggerate 0.2`, four seeds of a small launch summed to 240 with the first form of the rule, and 215 without.

**Dials for scarce misses.** Chats with the other two models had spent their ration of dials, so a lone miss made do with one busy holder. A miss whose connected holders have under twice the downlink's rate
now dials freely. On the 0.4 that gave 22.5 / 8.3 against 27.5 / 8.8, for 15% more dials.

## What gained nothing

| trial | result |
|---|---|
| Admit batches until three connections are blocked | The fifth: 57.4 / 12.7 against 23.5 / 12.1. It undid the seed's gaps. |
| The same with six, at volunteers only; the clock at 100% | The 0.4: level 8.1; 8.2, against 7.8 |
| Helpers work up to a load of 0.9; only up to 0.45 | The 0.4: 20.2 / 9.2 against 18.5 / 8.3; level 7.8 against 7.4 |
| Trackers all but ignore full uplinks, idle peers are dialled freely, and extra copies get 0.3% | The 0.4: 18.5 / 8.3 against 18.6 / 8.6. In the whole, freer dials cost a third more of them. |
| Trackers weigh an uplink by its 0.3th power | The whole at 90 s: slow donors had 25 neighbours against 21, for 14% more dials. |
| Busy fast nodes spend 2.5% of their uplink on slices for chats later than those that they serve | The whole at 120 s: level 8.6 against 8.2 |
| Busy fast nodes stock 5 s worth of a model that they lack, and trackers favour idle ones more | The whole at 210 s: other models' fast chatters were 82% used against 73, and the level was 12.9 against 13.9. But the 80th worst was 24.7 against 24.1. |
| `SpreaderS` of 20 and 30 Have messages a second, with that 2.5% | The whole at 60 s: level 5.0 against 4.5 |
| Helpers act on one wish, with 5 s of credit; fixed gaps at the seed | The whole at 30 s: the leader was 9.1; 7.6 s late, against 7.9 |
| `StopS` of 0.4 | The whole: the 80th worst was 24.1 against 23.7. |
| No endgame for prompts in a crowd | `launch-small` to 120 s: 20.1 / 9.3 both ways, and a level of 10.1 against 10.7 |

**The fractions mislead.** One policy was 91.7% efficient on the 0.4 from 90 to 120 s, and 86.9% on the whole. A fraction keeps the whole seed, and there a chat already knows most fast peers, so its dials go to idle ones.

## Carrier NAT

We had guessed that dialable uplinks are wasted on chats that could use others. In `release-night` at 0.2 they are not. From 400 to 600 s, 93% of their bytes went to symmetric nodes, and dialable nodes
took 84% of theirs from symmetric uplinks. Counting dialable chats' urgency as 0.3 of itself, and cone chats' as 0.7, took the median symmetric chat from 77 to 65 s late at 500 s, and the worst cone chat from 118 to 166.

Relaying cannot help: a byte for a symmetric chat must leave through a dialable uplink, and those are 97% busy. The fast symmetric uplinks idle because the dialable downlinks are full.
The two fluid swarms have a p99 of 224 s on this draw, which is 0.69 of 9144a3cb's 324. They share dialable uplinks evenly, so they are no bound. What can still be won is the 5% of dialable uplinks that carries duplicates.

## Where the seconds still go

Of the 80 worst turns in the last run of the whole, 76 are in the crowd. The details below are from the run before it.

- **The front: 36 chats on 500 Mbit/s, 24 to 36 s late.** The leader loses 5 s in the first 15, and ends 25 s late. Traced, a new slice took 1 s to its second holder, and then doubled its holders every 1 to 3 s.
  We would next have the seed send the second copy at once to a fast uplink, without waiting for the counts.
- **Lone misses among busy uplinks.** Chats with the other two models had 43 of the 80 worst turns. With free dials they have 4.
- **The bulk is 18 to 21 s late by 240 s,** so mending both tails would give about 21. After 150 s efficiency falls again, to 84%. Duplicates grow from 0.9 to 3.5%, mostly from crowd uplinks and as prompts end; we did not find out why.
  And the other models' chatters, who have a quarter of all uplink by then, serve only each other. Stocking mended half of that, and should come back once the tails no longer hide its gain.
- **The simulation waits for memory.** No function takes over 6% of it, so only running nodes in parallel would make it several times faster.
