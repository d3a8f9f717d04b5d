# What reading found that the storm had not

**Decision.** Besides running random faults, we had every package read by someone who had not written it, and fixed each bug that a test could show. This page is the record of that reading.
[A new scheduler](../scheduler-design.md) has since replaced the rules for uploads that it describes.

**Problem.** Five storms of 500 faults had kept every promise, so we expected the last reading of the tree to find only matters of style. Each package was read by someone who had not written it, with the promises beside it,
and with the rule that a bug needs a failing test. That found over thirty, among them a wrong reply and a way for any peer to crash a tracker. [The page on faults](faults-and-separate-machines.md#bugs-found) lists them.

The storm had missed them for three reasons. Its links are unlimited, so nothing in it waits a minute in a queue. Its liars have four vices that we chose, and defended against. And it sends only ordinary prompts and flags.

## The choices that the fixes needed

**A queue is not a missing holder.** A pull failed at full speed, because its later batches spent their 60 s behind the earlier ones. Letting any progress of the node count for every want mends that, but a slice that nobody has
would then wait for as long as anything else moved. So a want shares only the progress of those ahead of it, and only while a neighbour offers it. That still let a silent liar buy 400 s, so the neighbour must also have delivered before, and not yet have been asked for this slice. Our first version read that from the slices still under way, and failed its test once,
probably because each finished just before it looked. A finished slice now leaves a mark on the next.

**Lateness is a requester's own word.** We had claimed that waiting outgrows any lie. At a seed it did not, since a refusal resets the wait, and at a volunteer it gave an honest chat 8 chunks a minute.

| | |
|---|---|
| Keep the wait across refusals | By arithmetic, a batch every three minutes. Not built. |
| Reserve every sixteenth batch for the longest wait | It holds against many liars, but a crowd's seed would spend it on repeats. Not built. |
| **Demote whoever has held half the window for half a minute** | One liar gets about half. It does nothing against several. |

The last is measured in time held, not in chunks sent, because a slow acknowledger takes few chunks. In the simulation it left `cold-tail` and a crowd on slow links as they were, and with liars it was within noise (57 s against 54, over twelve seeds).

**Asks that block urgent ones** are taken back only at a seed, or if they are for extra copies. Doing it everywhere would hand each new miss to a staller that had been sitting harmlessly on a guess.

Two more were chosen by reasoning, with no rival measured. **A donor's word that it is fetching a slice for another tracker** now delays a repair by 60 s in all, counted by slice so that a new identity renews nothing; the price is a spare copy when honest repairs take longer.
**A slice that has been sought for 10 s** is looked up at the other trackers in turn, and no sooner, since only the usual one knows who else is fetching it.

## The fixes had bugs too

They were then read in their turn, which found four. Two were in the scheduler.

The demotion also caught an honest chat that had a source to itself, and put it behind copying. Our first remedy spared any chat without a rival chat, and its test showed the price: at a seed, repair got nothing for as long as one peer kept asking.
Now a chat also yields to repair that has under a twentieth. Chunks of 3,000 on one scripted uplink at a seed, for the chat and for the repair: 1,682 and 1,320 before, and 2,470 and 532 now.

To get past dead holders, an overdue slice dialled all of them. But a slice that only waits its turn in a pull is overdue too: nine dials at once for one slice, in a test. Requiring a failed dial (651ea7b) let liars that answer slowly hide an honest holder again. Now the slice's connected sources must also be worth under a chunk a second.

The other two were chosen by reasoning. **A monthly ledger that is ahead of the clock** takes the clock's month after 12 hours of running, and keeps its count. One hour would suit laptops better, but a wrong renewal costs the owner money.
Our first version (13a736d) renewed the cap when a clock that had long been behind was set right, so the ledger now remembers the month that it gave up. **A forked catalogue** is mended by the operator, who is told to keep the tracker's copy.
Letting a local tracker overrule the seed by itself would not have helped an operator whose tracker is elsewhere.

## Tried, and left out

Simulated p99 excess on half of `bad-night` without its events, as the mean of twelve seeds. Like runs gave 53 to 57 s.

| | |
|---|---|
| Move an awaited chunk from a silent source after 2 s, however busy the downlink | 56, and more overfetch elsewhere |
| No favour at the seed for the chat that is getting the second copies; a penalty for it | 55; 53 |
| Less in flight from the seed to each receiver | 51 |

We tried the last two because the worst runs are those in which the pioneer and the chat behind it both happen to be liars. Then nothing spreads for half a minute, while a third of the seed's uplink is idle.
A seed cannot yet tell who passes chunks on, and that is what we would build next.
