# Five of the scheduler's rules stopped paying

**Decision.** Outbidding, a helper's first stock, dials for idle uplinks, the two-step move of a late ask, and lateness carried into the next turn are deleted. Standing asks stayed, until [a larger window](the-receivers-rules.md) replaced them.
A chat no longer sends a wish to a neighbour that has all that is on it. This stands. It takes 14 tunable numbers out of the scheduler.

**Problem.** The scheduler had 285 tunable numbers. Each rule had paid when it was added, but others have since come to do the same work. A study on flat routing found that these six could go together at no cost.
[Their](second-copies.md) [pages](going-rate.md) credit some of them on the whole of `launch-night`, so that had to be checked.

Figures are simulated, with no profile, and give p99 and mean excess in seconds, unless they say otherwise.

## In a crowd

`launch-night` at full size, seed 7602, to 120 s, one run each. The p99 of so short a run is that of the launch's front, and moves by about 10% with luck. The mean is the level of the crowd.

| deleted | p99 | mean |
|---|--:|--:|
| nothing | 38.8 | 6.1 |
| outbidding, two steps, carried lateness | 38.7 | 6.3 |
| **those, the stock and idle dials** | 32.9 | 6.0 |
| the first three, and standing asks | 40.1 | 7.1 |
| all six | 40.0 | 6.8 |

Without all six, an earlier pair of runs had moved 3.6% fewer bytes by 150 s, and its median chat was 14 s late against 8. **The study was wrong about standing asks.** Neither small swarms nor `launch-small` show their worth.
No run of `launch-night` went past 240 s.

## On packets

Virtual links, real nodes, every reply right.

| | with the rules | without | without, and no needless wishes |
|---|--:|--:|--:|
| `flat-half`, mean of three seeds | 32.6, 16.7 | 32.3, 17.1 | not run |
| `stops`, mean of 16 seeds | 10.8, 9.7 | 11.9, 10.3 | 11.3, 10.0 |

`stops` was worse on 14 seeds of 16, where the simulation saw 1%. Our guess at the cause: a chat that outbids sends its list to one helper, and any other chat sends it to twelve. Those were donors that had every slice,
and each such message wakes an idle connection on a 2.5 Mbit/s uplink. Leaving them out took back over half of the loss, and the rest is under two standard errors.

## What else was tried

Sixty changes were each made or not at random, in 1,298 runs of 47 small swarms from `kestrel-lab draw`, with the upload clock and exact rates. A regression gives each one's effect on p99, with a standard error of 0.6%.

| effect | change |
|---|---|
| −2.9% | helpers borrow no urgency; but that costs 8% in `launch-small` |
| −1.8% | `TurnPrice` of 0.5; also −31% in `stops`, and nothing in crowds. It is not confirmed on packets, where a wrong guess costs more. |
| −1.7% | no `ForecastErrorS`; but that costs 24% in `cold-tail` |
| within 1.2% | 46 changes, with the deletion of each of the six rules. Among them are two new rules: a bonus for chats behind symmetric NAT, and a smaller one for spreaders behind NAT. |
| +1.3 to 2% | deleting rare misses, early slices, the bonus for scarce chunks, the held-up price, or the larger asks at an origin |
| +4.6% | a helper fetches on one wish, and not on three |

So no single number or rule holds small swarms back. Rules that look idle there have paid elsewhere: full batches in a reply cost `cold-tail` 40%, and no bonus for newcomers costs `launch-small` 5% of its mean.
The next candidates for deletion showed nothing clear anywhere: `PrefetchSlackS`, `ReplyTailShare`, `OverdueGain`, `Scouts`, `lateChatS`, and the record of passed chunks. They have not been tried on `launch-night`.
