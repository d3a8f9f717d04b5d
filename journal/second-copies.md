# A launch's front, its rare misses and its last idle uplinks

**Decision.** The holder of a scarce slice first sends what it has not yet passed to a fast uplink. A seed leaves wide gaps for a leader that all others follow. A rare miss goes
ahead of bulk, and a full uplink gives way to it. A chat in a crowd dials uplinks that have room, and moves a late ask in two steps. The dials, the stock and the two steps [have been deleted](rules-that-stopped-paying.md).

**Problem.** After [the last pass](the-peak.md), `launch-night` had three kinds of slow turn, and each hid a gain in the others: the front was 24 to 36 s late, the bulk 18 to 21 s, and
chats with many lone misses over 20 s. The aim is a p99 excess of 17 s.

Figures are simulated, without a profile, and one run each, unless they say otherwise. Times are in seconds. The *level* is the mean lateness of the open first turns, weighted by their downlinks.
A full run has 8,000 turns, so its p99 is about the 80th worst turn of the peak. The p99 of a run that is stopped at 240 s is the 18th worst, and measures only the front.

## The result

| `launch-night`, seed 101 | worst | 80th worst | mean | efficiency from 120 to 150 s, % | level at 180 s |
|---|--:|--:|--:|--:|--:|
| 9144a3cb, to 240 s | 43.5 | 30.2 | 15.4 | | |
| the last pass's best, to 240 s | 32.9 | 22.4 | 12.2 | 89.6 | 12.2 |
| these changes, with a gap after every repeat at the seed, to 270 s | 23.6 | 14.3 | 7.6 | 93.9 | 8.3 |
| 9a250856, where `LeaderShare` is 0.75, to 240 s | 36.4 | 15.1 | 8.3 | 94.8 | 8.4 |
| **the same with 0.4, as shipped** | 24.4 | 14.2 | 7.9 | 94.1 | 8.2 |

The last run's 18th worst is 19.0, against 9144a3cb's 32.7. Later turns can only raise the 80th worst, and no run went past 270 s. Seed 102 is harder: at 05d656b4 its bulk was 14 to 17 s late at 210 s, and still rising.
In the lab, `launch-small` at 0.2 with seed 101 gave 17.4 / 5.6, where the last pass had 18.8 / 6.6. These runs include the other changes of the same days.

These are sums over three seeds, or three values of `--luck` for drawn swarms. They are of 05d656b4, before the seed's gaps and rare misses were narrowed.

| p99, or p99 / mean | without these changes | with them |
|---|---|---|
| `launch-small`; 9144a3cb has 64.0 / 25.7 | 59.9 / 23.8 | 52.9 / 21.2 |
| the same to 130 s with `--exaggerate 0.2`, two seeds | 66.0 / 29.1 | 64.4 / 28.5 |
| drawn swarms 201 to 224 | 3,815 | 3,810 |
| `walled-in`; `cold-tail` | 72.1 / 15.3; 16.6 / 7.8 | 72.5 / 13.3; 15.7 / 7.7 |
| `home-links` | 225.0 / 99.3 | 214.7 / 109.2 |
| `donor-exodus` to 150 s, against only the changes of 8a61ccfc | 115.5 / 15.4 | 124.5 / 18.6 |

All of `donor-exodus`'s loss is on seed 101. There, undoing the record of passed chunks or the trackers' favour to idle peers each took 45.3 to 40.9, against 35.8.
After the narrowing, `launch-small` has 53.1 / 21.4. Large swarm 305 has 159.6 / 104.6, and 157.2 / 100.7 without the rule for rare misses.

## Instruments

No one small swarm predicts the whole, but each kind of slow turn has its own. All are `launch-night` with seed 101, and with 24 experts to a layer, which saves memory.

| name | change | shows | one core takes |
|---|---|---|--:|
| front | the full rate of arrivals, 400 donors, to 55 s | the leader's layer, and the mean of the ten worst turns of the crowd | 1 minute |
| bare front | the same with 300 donors and no other models, to 50 s | the same | 25 s |
| rush | 0.4 of the swarm, with 150 of the crowd arriving in 70 s | a lone miss's wait beyond its downlink's time | 2.5 minutes |
| the 0.4 | 0.4 of the swarm, to 240 s | duplicates and the level, but too few idle uplinks | 5 minutes |
| small | `launch-small` itself, to 120 s | the level, and how evenly it is shared | 1.5 minutes |

The ten worst turns of the front move by about 0.7 s with `--luck`. Every gain below came from printing one thing in full: the events of one miss, the holders of one slice, or the state of the chats at the front.

## The bulk

**Moving an ask in two steps.** The duplicates came from hedging. A newcomer gets nothing until it is as late as the others, and then all its sources serve it at once, so a fifth of its moved asks were on their way.
It now cancels first, and asks again 0.7 s later for what has not come. On an eighth of the swarm that took duplicates at 240 s from 2.2 to 0.9%. Waiting for a gain of 5 s in place of 1.5 gave 1.1%.

Chats on 100 Mbit/s still lost 2 to 3 s to duplicates, and were most of `launch-small`'s worst turns. Four chunks asked of 70 neighbours are 6 s of such a link.
Standing asks are now bounded by 2 s, and the wait includes a chunk's time in the link. With the next section's rule at the seed, that took the small run from 17.9 to 16.9.

**Spare copies.** Extra copies were guaranteed 3% of every uplink. Those that another volunteer could supply now get 0.3%. With the two steps, a clock at 98.5% and stocking, the 0.4 went from 88.4 to 91.6% efficient at 210 s,
and its level from 12.1 to 9.1. The clock's part is about 0.6 points; it ships at 98%.

**Dials for idle uplinks, and a first stock.** The other models' chatters have a quarter of all uplink. A chat now has 0.5 dials a second for peers with room, trackers favour those more, and such a peer stocks 4 s of its uplink
at any load up to 0.97. On the 0.4 the dials took the level only from 9.1 to 8.6, and the small run from 20.0 to 18.6. In the whole at 210 s, the slow ones among those chatters had been 35% used.
It costs a quarter more dials. Without the stock, the small run had 20.8 against 20.0.

**Twelve helpers** in place of six reach idle donors sooner. The bare front's level went from 4.6 to 3.7.

## Rare misses

A traced miss ranked first at an uplink of 500 Mbit/s, and got 50. The transport holds 100 ms, so about ten connections share a full link, and one whose batches wait there loses its turns to yet more.
**Rank does not become rate unless the queue in the link is drained.**

| on the rush | a miss loses | efficiency, % |
|---|--:|--:|
| before | 0.68 | |
| 12 s more urgency at the sources of a rare miss | 0.52 | |
| and batches leave only by the clock, never because the transport is empty | 0.60 | 93.3 |
| or other batches are spaced threefold while the link is over 95% full | 0.35 | 92.3 |

Giving way to every hungry chat idled fast donors 4 to 5.5% late in the whole, so only rare misses get it. Without it, the other models' open turns were up to 28 s late at 150 s, and with it 11.
A rare miss also earns no bonus for its receiver's uplink, since nobody wants the slice next. At the seed that bonus had put fast uplinks 25 s ahead of slow ones.

With flat routing the rule trades the mean for the p99: `home-links` went from 80.1 / 32.8 to 64.0 / 35.0. A miss now counts as rare only while two thirds of the prompt's picks are listed ones. That gives 68.9 / 35.4 against 79.8 / 33.9.

## The front

**The first layer.** The first chats were kept level through the dense weights, so each newcomer put off the first layer. The one that is furthest now goes first, which took the bare front from 13.7 to 10.8.

**The leader** took 2.1 s for a layer that its link carries in 1.7, because the seed's other batches shared its link. Gaps after all of them give 1.84.

| a seed's gaps | the front's layer | four flat flagships, summed p99 / mean |
|---|--:|---|
| before: in proportion to the other holders' uplink, up to the seed's own | 22 | 337 / 297 |
| after every repeated batch (`LeaderShare=0`) | 25 | 382 / 332 |
| as before, and after every batch of another model | 23 | 344 / 299 |
| in proportion, up to a quarter of the seed's uplink | 22 | 333 / 286 |
| after every one, if the connected chatters have much uplink | 24 | 345 / 300 |
| after every one, if the leader takes three quarters of all first copies | 24 | 339 / 288 |

The last row, with the fourth for other cases, cost drawn swarms 205 and 211 over a fifth. What ships needs both of the last two conditions, and is otherwise as before. Its front is at layer 23.

**That instrument misled us.** It ends before the crowd's rare misses take a quarter of the first copies. In the whole, the leader was then 19.3 s late at 90 s. With 0.4 as the share it is 8.4, and flat launches 404 and 406 are unchanged.

**Second copies.** A faster leader only ran away: a traced slice then stayed with it alone for 10 s. All the others live on its uplink and the rest of the seed's, which come to under two copies of the stream.
Both sent the same chunks to several peers. With a record of what has gone to a fast uplink, the front went from 17.6 to 13.6. The record stops counting against an ask after 3 s, so that a liar gains little by taking chunks.

We had guessed that the rounds of announcing and asking were the limit, and that standing trees were needed. They were not built.

## What gained nothing

| trial | result |
|---|---|
| A slice that is opened at a source with a small stock is left to that source | Small: 20.0 against 20.2 |
| Up to 4 s more urgency for an empty downlink, so that service is not all or nothing | Small: a level of 11.6 against 11.4 at 80 s, though the latter had the dials for idle uplinks too |
| All helpers work up to a load of 0.9, and chats wish even with a full downlink | The 0.4: no uplink idled, but donors got 12 to 19% of all bytes. Level 14.2 against 12.1. |
| Busy fast nodes spend 3% on slices for chats above their going rate, and nobody gives way | The whole at 150 s: level 7.3 against 7.0 |
| The engine's slices are asked before early ones | Small: 17.1 against 16.9 |
| Requesters ask a sole holder only for what no other neighbour has | Front: 13.9 against 14.1; without the holder's record, 17.6 against 15.9 |
| A seed repeats scarce prefetches although it has unsent chunks | Front: 13.9 against 13.5 |
| Fast uplinks inherit the top urgency for scarce chunks, and hear of them first | Front: 14.2 against 13.6 |
| Busy donors help a chat that outbids; idle ones are always wished | Bare front: 13.2; 14.8, against 13.7 |
| `HavesPerS` 40; `SpreaderS` 14; `ScarceS` 6; `EarlyS` 1.2; `RelayCreditS` 4; no curb on liars | Bare front: 10.9; 10.9; 11.3; 11.8; 11.0; 11.0, against 10.8 |
| `NewcomerS` 30; a clock at 99%; `SureChance` 0.9; `IdleDialsPerS` 1; twice the stock on two wishes; `GiveWayS` 11; `StandingS` 1.2 | Small: 17.5; 17.6; 17.3; 17.6; 17.1; 17.5; 17.2, against 17.4 |
| `DialsPerS` 1.5; 0.3 | Bare front: level 6.7; 4.5, against 4.6. With more dials, fewer donors began to help. |

## Where the seconds still go

- **About 7% of all uplink.** Waiting for the clock takes 2.7 points, of which giving way is 1. Duplicates and wrong guesses take 1 each.
- **`launch-small` loses most in its first 20 s,** at 65% efficiency, while donors hold nothing and newcomers' uplinks are still being measured.
- **Late layers can run short.** In one draw the front was slow, so donors were busy before those layers existed. Old chats were then 19 s late, and others 13. Restocking is the thing to try there.
- **A rare miss is found late,** since early slices leave the engine behind until the prompt's end. Many then reach the seed together.
- **Giving way and the clock rely on the governor's figure** for what the link carries, and are untried on kernel links.
