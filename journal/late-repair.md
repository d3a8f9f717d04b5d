# The repair that came late

**Decision, which stands.** A donor pings a holder that keeps a repair waiting, and expects nothing of it until it answers. A tracker no longer counts donors that died long ago among those that are late together.
The repair of a small slice is ordered again sooner. In the storm, three copies now return in 8 to 15 s of the 30 that are allowed. They took from 11 to over 30 s.

## The problem

One storm in twelve [took between 30 and 37 s](outside-check-4.md#runs) to restore three copies, after five donors and the seed had died without a word. We suspected an order that went to a lying donor and was given again only after 40 s.

**That guess was wrong, and the record already showed it.** No order is given until some seconds after the deaths, so a wait of 40 s would have ended well after the 37th second. The last eviction was at 21 s, so the slow step was a fetch.
Our second guess was that the machine had been short of CPU, since an overloaded node keeps to its sources. The donors in the storms below were not overloaded.

We cut the storm down to 20 faults, the lowered caps and the deaths, which takes 95 s, and logged every short slice and every waiting repair once a second. On virtual machines of 4 cores, one such storm in twelve missed the 30 s too. Its log showed two faults.
We cannot prove that the first storm had the same ones, since it had no such log.

## Asks went round among the dead

A donor stays connected to a peer that has lost power, and still believes that it has its slices. An ask waited 3 s at one dead holder, and was then moved to the quickest other one, which was often dead too.

- A source was penalized for silence only if it had never delivered anything.
- Silence was counted only while a source owed chunks. Once its ask was moved, it soon looked as quick as before.
- The dead holders' promised supply was ample, so the donor did not dial the living holders that a tracker had named.
- Only the time-outs of the connection ended this, 35 s after the deaths.

The scheduler's test harness repeats that exactly. Each figure is the seconds, rounded up, for one repair after 1, 2, 3 or 5 of the slice's holders have died. The transfer itself takes 2 s for 40 chunks.

| change | a slice of 4 chunks, as in the storm | a slice of 40 chunks |
|---|---|---|
| none | 5, 8, 17, 27 | 5, 8, 12, 33 |
| A source that keeps a repair waiting is penalized, whatever it has delivered. | 5, 8, 12, 18 | 5, 8, 8, 10 |
| That, and an unanswered ping counts as silence. A ping is sent after 10 s, as before. | 5, 8, 9, 12 | 5, 8, 8, 9 |
| A holder that owes a repair is pinged after 2 s, and an unanswered ping counts as silence. There is no penalty. | 2, 4, 5, 8 | 4, 6, 7, 7 |
| **all of them** (1f63a8b3) | 2, 4, 5, 8 | 4, 6, 7, 7 |

The penalty adds nothing against the dead. It is for holders that answer pings and send no chunks: twelve of those held a repair of 40 chunks up for over 60 s without it, and for 13 s with it.
Chats never had this fault in the harness, because they move an ask after 0.2 s and ask two sources for their last chunks.

Two options lost.

- **Pinging every source that owes anything** cost 8% more messages in 42 simulated swarms, because a chat's asks often wait at a busy source. Their p99 ratio changed by −0.013 ± 0.015.
- **Ignoring the promised supply of a stalled repair** gained nothing by itself in seven of eight cases with holders that send no chunks, and 3 s in the other.

## The dead slowed the noticing of the next death

A tracker stops counting a donor after 8 s of silence. If over a third are silent together it suspects itself, and waits 15 s. Since sessions have lasted for three minutes, that third included every donor that had died in those minutes.
In the storm that missed, the fifth donor was counted for 16 s. The log does not say why, but a test shows this fault doing that. Donors that have been silent for over 15 s are now left out (be6fe2e1). That gains up to 7 s, where many donors have died lately.

## A donor that takes an order and does nothing

This was not the cause, but it could have broken the promise by itself, since 40 s is more than the storm allows. A tracker now waits 8 s, and half a second for each chunk of the slice (9ce5bcf0). That is 10 s in the storm, and still
[40 s](repair-time.md) for a slice of 20 MB. The planner's tests show that a donor which is paused, gives up, or fails an audit is replaced as soon as the tracker knows it.

## Results

Each figure is the seconds until every slice had three copies again.

| storm | before (c40e9a8) | after |
|---|---|---|
| shortened, on 4 cores | 14.6, 15.1, 15.7, 16.3, 18.3, 18.6, 18.9, 18.9, 19.1, 22.0, 25.8 and **over 30** | 8.0, 8.4 and 8.7 before the penalty was added; 7.8, 11.5 and 15.4 with it. All six pinged every source. |
| `make check SEED=270108`, on 8 cores | 16.2, 16.3, 18.4 and **over 30**, at earlier commits | 10.4 |
| `make check SEED=281500 ENROL=true`, on 8 cores | not run | 10.4 |

In the run of 15.4 s no fetch was left waiting at the end, and orders were still being given. Its disks were full, so we suppose that repairs waited for evictions whose witnesses had died.

In the 42 of drawn swarms 9301 to 9350 that need no trace, the simulated p99 ratio changed by −0.002 ± 0.007, and by −0.006 ± 0.02 with no usage profile. The longest repair fell from about 7 s to 6.5, which is within the noise. Lookups rose by under 1%.
In large swarms 9401 to 9405, with no profile, the p99 ratio changed by −0.013 of 2.05, and the longest repair fell from 22.9 to 21.0 s. These figures include [the fix for false leaders](false-leaders.md).
