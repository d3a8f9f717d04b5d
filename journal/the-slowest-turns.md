# Why the slowest turns of a crowd were the slowest

**Decision.** A chat's urgency foresees what its downlink will lose in bulk. A reply's stops overtake much calmer chats' batches. A chunk that waits at a busy source is left there
for ten seconds, and not three. A seed guarantees less to copies that a volunteer could supply. This stands. It came with [the removal of nine rules](the-receivers-rules.md#the-second-removal), two of which came back after these figures were taken.

Figures are seconds of excess, with no profile.

## The problem

Serving the latest chat first should end all the turns of a peak with the same excess, which we call the *level*. We had every node of `flat-machines` write down its urgency each second, and every ask, batch and arrival.
On virtual packets, seed 173 had a level of 36 to 40, and a worst turn of 50. The three worst were all on the slowest downlink, of 50 Mbit/s. The simulation showed half of that gap.

- **Lateness is reckoned by the measured downlink, which is 2 to 3% below the line's rate.** Over a download of 150 s, that hides 4 s.
- **A chat that ranks first everywhere still does not fill its downlink.** One that was 8 s above the level got 39 to 45 Mbit/s of 49. Its twenty sources each sent one chunk at a time, and
  each chunk holds a part of [the grants](downlink-grants.md) for about 0.15 s in which nothing comes. Such a chat is held back to the level like the others, and then keeps losing for two minutes.
- **The hedger cancelled up to 30 Mbit/s of one chat's asks.** A chunk that was expected in over 3 s was moved, even with a minute of the layer to go, and the same slow source was then asked again. Up to a twelfth of that downlink came twice.
- **A stop cost the latest fast chats 0.35 to 0.45 s,** against 0.2 s from idle sources, because a busy fast uplink had six to twelve writers.

## Options

`flat-machines`, simulated, as p99; mean. Luck moves p99 by about 0.8 s over six seeds (171 on), and 0.5 s over twelve.

| | six seeds |
|---|--:|
| 20d33b70 | 45.3; 24.3 |
| no moves before 20 s | 44.2; 23.7 |
| instead, the urgency counts 3.5% for headers | 42.9; 23.9 |
| both, and 4% of the bytes ahead | 42.6; 23.8 |
| that, and the seed's smaller guarantee | 41.8; 23.7 |

The simulator then [learnt to use what an overtaking batch leaves](first-copies.md), and control messages to pass weights.

| | twelve seeds |
|---|--:|
| before | 42.0; 22.9 |
| the urgency with 12% of the bytes ahead, moves after 10 s, and the nine rules gone | 40.7; 23.1 |
| that, and stops overtake batches that are 3 s calmer | 39.6; 23.1 |
| **all the changes, at 5 s** | **39.7; 23.1** |
| with 6% of the bytes ahead | 39.8; 23.0 |
| overtaking at 2 s | 39.7; 23.3 |

| on virtual packets: p99; the worst five; mean | seed 173 | seed 174 |
|---|--:|--:|
| 20d33b70 | 50.0; 46.2; 25.9 | |
| with control messages that pass weights | 46.0; 43.7; 25.3 | 59.8; 58.0; 32.7 |
| **and these changes,** at 12% | 42.9; 41.7; 25.2 | 56.0; 55.3; 33.5 |

So the changes take 6 to 7% off p99, and nothing off the mean. At 12% the first turns of seed 174 ended 2 to 8 s below the second ones, so `BulkLossShare` ships at 8%.
On 120 drawn swarms (9301 on, `--max-gb 10`) the p99 ratio went from 1.325 to 1.306, and the mean ratio stayed at 1.28. Neither change is clear of zero.

## On kernel links

159a2a0d and 56a64e4b ran `flat-machines` in turn, at scale 1 and with `limit_s: 660`. Two seeds ran side by side, on 16 cores each, and half of the nodes' disks were in memory. No turn of 288 was wrong or failed.
The ratios of the sums are **0.42 for p99 and 0.58 for the mean,** where the aims are 0.4 and 0.45.

| p99; mean | 9831 | 9832 | 9833 | 9834 | 9835 | 9836 |
|---|--:|--:|--:|--:|--:|--:|
| 159a2a0d | 37; 20 | 51; 30 | 40; 22 | 48; 27 | 24; 14 | 38; 23 |
| 56a64e4b | 92; 34 | 131; 53 | 87; 37 | 103; 45 | 69; 32 | 81; 37 |

The host was busy during seeds 9833 and 9834, which had lags of 8 ms for the new version and 5 for the old. The other runs had 1 to 3 ms, and the old version's waited somewhat more for a processor.
The step from [0.57 and 0.63](where-the-time-goes.md#on-kernel-links) is not a paired figure, since those had other seeds. It includes [the interjections](interjections.md). In 159a2a0d a server's governor did not dip early, which 869ae955 undid.

12c9242f, which [feeds idle uplinks](feeding-idle-uplinks.md), then ran in the same way on fresh seeds. No turn of 384 was wrong or failed. It lacks [the leeway for near sources](near-sources.md), and has a loss that was mended afterwards.

| p99; mean | 9891 | 9892 | 9893 | 9894 |
|---|--:|--:|--:|--:|
| 12c9242f | 32.6; 17.6 | 61.4; 34.2 | 50.0; 28.6 | 66.2; 34.5 |
| 56a64e4b | 61.6; 28.5 | 105.2; 45.4 | void: 120.7; 52.5 | void: 150.7; 58.8 |
| a perfect swarm's p99 | 9.7 | 26.7 | 14.7 | 24.9 |
| delay added at p95, ms: new; old | 29.5; 70 | 26.7; 58 | 27.4; 49 | 26.6; 49 |

The host was busy during 56a64e4b's last two runs, which lagged by 14 and 16 ms. Its own lab lets that pass, but today's calls it void. The other runs lagged by 1 or 2 ms.
**The two valid pairs give 0.56 and 0.70, so both aims are missed, by more than before.** With the void runs, which flatter us, it would be 0.48 and 0.62.

**Part of that is a loss, which came with 6e6a4f2a,** where [a busy helper still relays](relays.md). From a4a0ec9d to 160a3940, on virtual packets, p99 rose by 16% and the mean by 15%. The simulation puts most of it on that one commit, and its efficiency fell from 89% to between 80 and 86.
[A narrower rule](relays.md#only-a-chat-that-is-cut-off-asks-a-busy-helper) ships, which has not run on kernel links.

| p99; mean, on virtual packets | 9891 | 9892 | 9893 | 9894 |
|---|--:|--:|--:|--:|
| a4a0ec9d | 27.1; 14.7 | 50.4; 27.8 | 40.4; 24.1 | 58.5; 31.2 |
| 160a3940 | 32.2; 17.0 | 59.7; 33.3 | 47.8; 28.2 | 65.8; 34.1 |
| that, without 6e6a4f2a | 27.9; 14.8 | 48.2; 26.9 | 42.6; 24.6 | 59.2; 30.6 |
| **that, with the narrower rule** | 27.9; 15.0 | 50.2; 27.6 | 42.9; 25.0 | 58.0; 31.1 |

So on these four seeds [the feeding of idle uplinks](feeding-idle-uplinks.md) shows no gain over a4a0ec9d. Its own figures were taken on top of the loss.

| simulated | 9851 | 9852 | 9853 |
|---|--:|--:|--:|
| a4a0ec9d | 40.0; 22.8 | 27.1; 16.5 | 49.2; 24.6 |
| 48011cc6, just before 6e6a4f2a | 40.6; 22.8 | 27.5; 16.7 | 52.1; 24.6 |
| **6e6a4f2a** | 46.1; 24.8 | 30.5; 18.9 | 56.1; 32.4 |
| 160a3940 | 45.4; 24.8 | 32.0; 19.6 | 57.4; 33.2 |

**`stops` is slower on kernel links than on virtual ones, and we do not know why.** Its aim is a worst excess of 7 s, and a perfect swarm has 3.2. Four seeds ran side by side, with a lag of 1 ms.

| worst excess of each seed | |
|---|---|
| kernel links, 12c9242f, seeds 9901 on | 14.4, 13.9, 15.2, 14.2 |
| the same, 56a64e4b | 25.2, 34.1, 27.0, 23.9 |
| virtual links, a4a0ec9d, seeds 9861 on | 9.7, 8.3, 9.4, 7.5, 10.8, 8.6 |

Virtual links give processors and disks no time, which each stop would pay. The added delay was also lower on kernel links, at 18 to 21 ms against 35 to 41, so the governor may have found a lower rate there. We tested neither.

## What failed

| trial | result |
|---|---|
| foreseeing the bytes ahead from every expert's chance | Before its first layer, a chat with a hot set expected an eighth of 15,000 slices, and claimed 80 s. The level of `launch-night` went from 14 to 22. Only popular slices count now, and the claim is bounded. |
| any chat's asks overtake, at 3 s, in the older simulator | 48.5; 26.9 against 42.6; 23.8 |
| less of a bonus for a spreader that is busy | 44.9; 24.5 against the same |
| no guesses at all | 41.9; 23.8 against the same |
| equal grants in bulk, and not by what a source owes, with no moves before 20 s | On packets, duplicates fell from 1.4 to 1.0%, and the slow chats' rate did not rise. p99 stayed at 50.0. |
| the governor raises a downlink's rate while it carries 60 to 90% with no queue | `flat-half`, one seed: 23.4; 13.0 against 25.7; 13.5, but the added delay went from 27 to 32 ms |
| releasing batches up to 1.25 of the uplink | `flat-half`, one seed: 27.0; 14.3 against 24.2; 13.6 |
| no grant for guesses during a stop, so that they can be cheaper | At a price of 0.15, `stops` gave 6.0 to 6.7. But with a longer prompt and a shorter reply, the mean was 9.1 against 8.2 at 0.8. Wrong guesses still displaced. |
| a price of 0.3 in replies only | `real-day`, simulated: 24.0 against 14.0 |

**A wrong guess of ours:** that the slowest turn was twice the typical one for want of equality. The typical turn of a run is often a second one, after the peak. Among those that pass through the peak, the spread was only a fifth.

## What stands in the way

[A later account](feeding-idle-uplinks.md) divides the uplinks more finely, and mends the fast ones that had little to offer.

The worst five turns are now within 1.2 s of the worst, so ordering has little left to give. The level is 42 and 55, where a perfect swarm has 17 and 28.
It is the bytes that the peak lacks, over the downlinks that wait, so each point of the uplinks' efficiency is worth about a second. In seed 174, from 160 to 220 s:

| | % of what the uplinks sent |
|---|--:|
| to chats, for their turns | 90 |
| duplicates | 1.5 |
| to donors that help | 2 |
| extra copies and unsure guesses, from uplinks that no chat was asking | 5 |

The last comes mostly from fast uplinks that few chats can reach, or that have little to offer yet. Headers and lost packets take 4 to 5% more. After the peak, each turn still loses 0.2 s at each of 10 to 40 stops,
which is a round trip, a lost packet and the headers. No one of these is worth over a tenth of the excess.
