# The front of a large crowd: a pioneer

**Decision.** While a model was new, the seed served one chat, the *pioneer*, ahead of all others.
This no longer stands: [a new scheduler](../scheduler-design.md) removed it, and now [the leading chat claims to be later than it is](../large-swarms.md).

**Problem.** At six tenths of `launch-night`, p99 excess was 185 s against an ideal of 5 s (1aa8957). No first turn of the crowd ended before 360 s, and then a hundred ended at once.
Nobody knows which experts a layer needs until one chat has the whole of the layer before. That front moved at 150 Mbit/s, and all who came in the first four minutes caught up with it and waited.

Our first guess was that the leaders understated their lateness. It was wrong. Traces of the seed's sending, second by second, showed four things.

1. **The first chats shared the seed.** Each got first copies of different chunks, and then needed the rest from the others' 25 Mbit/s uplinks, where a leader ranks last, being the least late.
2. **The seed's probe opened its window.** A link is shared by connection, so once thirty flights are out, ranking first is worth a thirtieth.
3. **Chatters of other models took the seed.** Their cold slices had a dozen copies on donors, but the seed had never sent them, so they counted as first copies.
4. **All 360 donors joined the rush in its first second**, for the same ten slices, and earned further credit by serving each other.

## The design

The seed names one chat for each model its pioneer, tells it so, and fills its downlink first, up to 60% of its own uplink. The pioneer asks nobody else for a rare slice. The rest of the uplink
sends second copies to fast uplinks. A chat that catches up with the pioneer has shown a faster downlink, and takes its place. An ask says when its slice can be had elsewhere, and then comes after all first copies.

## What we tried

Simulated, on `launch-night` at six tenths with seeds 1 and 3, stopped at 90 s. A chat with 500 Mbit/s could be at layer 50 by then. Lateness is the 97th percentile of the crowd, in seconds.
The rows build on each other down to the bold one, and those below it are variations.

| | layer reached | lateness |
|---|---|---|
| A pioneer that is only ranked first; donors earn nothing from each other | 25, 24 | 40, 41 |
| It is told, and asks only the seed; donors come in as the crowd grows | 27, 26 | 38, 40 |
| No probe | 41, 40 | 46, 46 |
| **At most a round trip and 0.2 s of a downlink in flight to it** | 41, 41 | 29, 25 |
| The same with 0.1 s | 29, 31 | 34, 32 |
| That, and a seed's window of 0.17 s or 0.25 s instead of 0.1 s | 18, 20; 14, 15 | 48, 48; 55, 55 |
| With 0.1 s, and at most four receivers at a time | 38, 38 | 36, 27 |

The third row was the surprise: a fast front made the crowd later. The pioneer's flights filled the seed's window, only 200 Mbit/s was left for second copies, and the pioneer ran away with the only copy on a
50 Mbit/s uplink. The front is no use unless the second copy keeps up with it.

We also let donors go past their stake for slices that few neighbours had. It took 5% of all upload and did not move the front (170 s against 168 s on one seed, and worse on the other).

## The simulation misled us once

With all of that the simulation gave 25 s for a crowd on half the model, and the lab gave 137 s. A trace of the real seed showed that it had dropped its pioneer after two seconds and never named another.
A seed that is slower than its askers' downlinks has no pioneer, and one asker was enough to decide that. Donors had measured their downlinks in the lab's unthrottled start phase, which the simulation does not have.
One chatter on the seed's own network would have done the same to real users. It now takes a quarter of the chats, and the same run gave 38 s.

## At full size

The whole of `launch-night` then gave 98 s (60304df), with the front through at 175 s. We traced its first 110 s in the lab three times, adding one remedy after another. These are single runs.

| | layer reached | the pioneer's rate, Mbit/s | the latest chat at 90 s, by its own count | downlink in use: newcomers, first arrivals |
|---|---|---|---|---|
| Asks follow the delay that chunks meet, and nothing else | 30 | 270 | 55 s | 86%, 61% |
| A faster chat may take over from four layers behind; stakes follow the front | 37 | 320 | 48 s | 73%, 82% |
| **Others are held back while the pioneer is crowded out** | 51 | 440 | 41 s | 77%, 78% |

- A pioneer with 300 Mbit/s kept its place to the end, since those behind it could not get its chunks fast enough to catch up.
- Priority was upside down: the latest chats got least. Donors had spent their whole stakes on the first layers, which only newcomers wanted. A stake is now released as the layers become known, even to a busy uplink.
  Simulated, that cost more than it gave with 15 s of payback, and about broke even with 10 s. We kept it for what the lab showed.
- First place in the queue was not enough. Twenty flights of one or two chunks, each on its own connection, left the pioneer a third of the link.

The whole scenario then gave 62 s (ad484e8), and 78 s two fixes later (35e9310). The difference lay [behind the pioneer](following-the-front.md).

## Where a pioneer does harm

| simulated p99 excess, s | before | always a pioneer | as now |
|---|---|---|---|
| `true-size`, mean of 8 seeds: the seed has 200 Mbit/s, and cannot send everything twice | 83 (4 seeds) | 76 | 68 |
| A crowd all on gigabit links (ideal 0.4) | 17 | 4 | 4 |
| A crowd all on 20/5 Mbit/s, two seeds (ideal 1.2) | 93, 86 | | 52, 56 |

The probe had been there for that last crowd: late receipts from slow receivers made the seed believe itself slow. Now that a request states its downlink, a flight to a slow receiver simply weighs less in the window,
and the probe is gone (it is in caf3a02). The same discount beside a pioneer fills the link, and took the front from layer 41 to 19, so it applies only when there is none.

[first-benchmarks.md](first-benchmarks.md) has the runs in the lab.
