# A busy seed's slices go through idle uplinks

**Decision.** While a seed is busy, a chat asks a neighbour with far more idle uplink than its own to fetch each scarce slice, and takes the slice from there. That neighbour is the slice's *spreader*.
And a source tells those who ask it when its load changes. Together they take about a tenth off the p99 excess of small launches behind a slow seed, and between nothing and half off the first chats of a large one. This stands.

Swarms are from `kestrel-lab draw --hard --max-gb 10 --seed N`, and are run with no profile. Figures are seconds of excess.

## The problem

We printed every ask and every batch of some swarms on virtual packets.

- **A first copy was stranded at the chat that asked for it.** In `hard-1042` the leader has 25 Mbit/s of uplink, and took all of the seed's 300 for 12 s, while a donor with 500 idled. The seed then sent the same chunks again, mostly to other slow uplinks:
  7,300 chunks for a model of 2,900. Helpers waited for three wishes, and a chat whose downlink is full sends none.
- **A chat never heard of a seed's load again after its greeting.** Load travels in a Request or a Have, and a seed sent neither. Lookups name it, but the finder passes over seeds.
  In `hard-1019` the slowest chat had been greeted with a load of 0.92. At 53 s it took 50 Mbit/s from one chatter, beside an idle seed of 100. The leader of `hard-1042` took a full seed for idle throughout.

## The design

It needs no new message. A slice that a wish lists as both needed and likely is fetched for many, by ed313c81's helpers too. And an empty Have carries a load.

- The chat still asks the seed, and states the spreader's uplink as the slice's other source. That costs its ask the bonus for a first copy, so the seed serves the spreader first, and serves the chat whenever it has nothing better.
  [A push](pushing-a-model.md) let lying donors hold chats up, and dealt slices blind. Here nothing is fetched that no chat awaits, and no ask waits for a spreader.
- Slices are shared among the helpers in proportion to their idle uplinks, by rendezvous hashing. So eight uplinks of 25 Mbit/s also do, and different chats mostly choose alike.
- A spreader that delivers nothing for 3 s loses its slices. In the first trial on packets, two donors and chatters of `hard-1042` that upload nothing had drawn most wishes, because they seemed idle.
- A seed repeats a stranded chunk for a chat's helper as it does for the chat. The helper also takes the chat's place ahead of repairs of last copies.
- A private chat sends no wishes, so it names no spreader.
- A report also goes out when the uplink proves twice or half what was said, which a thin one does within its first batch.

## What each part gains

Simulated, on nine drawn launches with four seeds each: 1002, 1012, 1019, 1027, 1036, 1040, 1042, 1059 and 1061, with their events, liars, loss and buffers taken out. The figures are geometric means of new over old. Chance moves them by about 0.02.

| | p99 | mean | the seed's share |
|---|--:|--:|--:|
| reports of load alone | 0.97 | 0.99 | 0.99 |
| and spreaders, from a load of 0.3, which fail after 1.5 s | 0.95 | 0.94 | 0.90 |
| the second row, with repeats for helpers | 0.91 | 0.92 | 0.88 |
| the second row, from a load of 0.7 | 0.92 | 0.91 | 0.89 |
| the second row, with spreaders that never fail | 0.91 | 0.92 | 0.90 |

What ships has the repeats, a load of 0.7 and a limit of 3 s. On 22 drawn swarms, spreaders without the reports gave 0.99, and with them 0.93, since the leader otherwise does not know that the seed is busy.

| on virtual packets, one run each: p99; mean | before | after |
|---|--:|--:|
| `hard-1019` | 60.6; 16.3 | 37.9; 10.5 |
| `hard-1040` | 32.4; 6.2 | 26.7; 6.1 |
| `hard-1042` | 23.0; 4.0 | 21.1; 4.0 |
| `hard-1061` | 23.0; 18.6 | 22.1; 18.3 |
| `hard-1036` | 42.7; 3.2 | 42.4; 2.7 |
| `hard-1002`, where nearly all are behind NAT | 55.2; 36.9 | 62.5; 39.1 |
| `flat-half` | 26.8; 12.8 | 23.6; 12.3 |

A second run of the old code gave 55.7; 12.3 on `hard-1019`. A fifth of `launch-night`, simulated, went from a p99 of 69.8, 25.6 and 43.5 to 70.4, 20.9 and 16.6 on three seeds. [The page on convoys](convoys.md) has those runs.

## What failed

| trial, simulated | result |
|---|---|
| One wish is enough for any helper (`SpreadWishes=1`) | 0.99 of p99, for a quarter more bytes to donors |
| One wish is enough for a helper with twice the uplink of the slice's holders and wishers | 1.01. Wishes come every 1.2 s, and the chat's own ask still wins at the seed. |
| `FirstCopyS=60` | 1.00 |
| The chat leaves the seed alone for 0.15 or 0.5 s, so that the spreader's ask comes first | No better than with no pause. |
| Only dialable spreaders; spreaders only for prompts; a helper's debt at a half or a quarter | Each is within chance. |
| A seed's measured rate is forgotten when it reports that it is idle | It hardly ever applied. The fresh load is enough. |
| An idle seed is asked whenever the holders' measured rates leave the downlink short, whatever uplinks they claim | 1.01, on seven drawn swarms with slow seeds |

## What stands in the way

Where the seed is slowest, nothing is left to gain. In `hard-1028` and `hard-1050` it is full throughout and sends each byte 1.1 times, and the worst turns are within 5 s of a perfect swarm's or below it.
In `hard-1042`, the fast dialable uplink that works is full from the sixth second on. The one behind symmetric NAT idles for 20 s, because few chats can reach it, and other volunteers upload nothing.
