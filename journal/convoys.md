# Chats that reach a new layer together

**Decision.** A helper tells a chat of each new chunk of the slices that the chat has asked it to pass on, within 60 ms. And each chat asks for a layer's equally scarce slices in its own order.
Together they take a fifth off the wait of a launch's first chats, on packets and in simulation, and change nothing in other swarms. This stands.

Figures are seconds of excess, with no profile. A *convoy* is several chats that wait for the same layer of a new model.

## The problem

In a fifth of `launch-night`, simulated with seed 1 to 150 s, the mean excess was 6.7. But the first three chats with 500 Mbit/s were 66 to 73 s late, where a perfect swarm has 4. [Spreaders](first-copies-through-helpers.md) had not changed that.
The three moved as a convoy, and took over 3 s for a layer that their downlinks carry in 1.7. We printed every ask and batch of one layer, in a smaller swarm with five such chats.

- **All asked the seed for the same slices first.** In 1.2 s it sent about 390 chunks to three of them, which is nearly a whole layer's worth. Yet the chat that led had by then got nothing of two of the five slices.
- **They heard late of what the helpers had.** A second after fast donors had begun to get the layer, that chat still saw no holder of three slices. A Have goes with other traffic twice a second, or by itself to twelve neighbours a second, and only to those who would be served first.

## Options

The *front* is `launch-night` with only its big model, cut to 30 layers of 24 experts, with 60 donors, and 24 chatters who arrive in 40 s. It was simulated to 45 s with seeds 1 to 10, which takes 45 s of one core.
The figures are geometric means of new over old. Chance moves them by about 0.04.

| | worst turn | mean | messages |
|---|--:|--:|--:|
| prompt news of needed slices | 0.88 | 0.91 | |
| a chat's own order, with the next row's rule | 0.95 | 0.95 | 1.01 |
| a chat that has a spreader keeps its bonus at a seed with 1.5 times its downlink | 0.97 | 0.97 | |
| **prompt news and its own order** | **0.80** | **0.86** | |
| all three | 0.80 | 0.84 | 1.07 |
| `HavesPerS=48` alone | 0.83 | 0.88 | 1.39 |
| the second row, and four times the Haves from any helper that is not busy | 0.89 | 0.91 | 1.07 |

The code that shipped gave 0.85 of the worst turns' sum. On the nine small launches of the page on spreaders, all three rules gave 0.96 and 0.97, for 5% more messages.

| p99; mean | neither page's rules | spreaders | and these two rules |
|---|--:|--:|--:|
| `convoy` on virtual packets, seed 1 | 16.5; 13.9 | 11.4; 9.8 | 9.4; 8.1 |
| seed 2 | 8.9; 7.4 | 8.3; 7.5 | 7.4; 6.7 |
| seed 3 | 9.3; 6.7 | 11.0; 8.3 | 7.8; 5.7 |
| a fifth of `launch-night`, simulated: seed 1, to 150 s | 69.8; 6.7 | 70.4; 7.1 | 65.5; 6.6 |
| seed 101, to 120 s | 25.6; 3.4 | 20.9; 2.7 | 19.1; 2.7 |
| seed 102, to 120 s | 43.5; 6.1 | 16.6; 3.8 | 13.2; 3.6 |
| `hard-1019` on virtual packets | | 35.7; 11.4 | 39.8; 11.1 |
| `hard-1040` | | 25.8; 6.1 | 25.4; 6.7 |
| `hard-1042` | | 21.4; 3.8 | 20.9; 3.9 |
| `hard-1061` | | 20.7; 16.9 | 22.0; 16.8 |
| `hard-1028` | 99.1; 54.2 | | 99.7; 54.5 |
| `hard-1037` | 16.1; 2.5 | | 15.7; 2.6 |
| `flat-half` | 26.8; 12.8 | 23.6; 12.3 | 24.1; 12.4 |

Each is one run, and no turn was wrong or failed. The first column is of b8300b2a, so the step to the second has other changes of the same hours in it. The last two columns differ only by these rules, except in `flat-half` and seed 1 of `launch-night`.

    kestrel-lab run --links virtual --no-profile scenarios/convoy.yaml --seed 1
    kestrel-lab sim --no-profile scenarios/launch-night.yaml --fraction 0.2 --until 120 --seed 101

## What failed

Our first guess was that the ranks were wrong, since a helper's bonuses can put it 50 s ahead of the chat that it fetches for. No change of rank helped. All rows are on the front.

| trial | worst turn, over that without it |
|---|--:|
| 40 s more for a chat's first copies; only for the chat that asked first | 1.15, on five seeds; 0.99 |
| an uplink's bonus of 2 s for each doubling, and not 7; no bonus for a helper's idle uplink | 1.07; 1.02, on five seeds |
| no bonus for leading once a neighbour has part of the slice | 1.05 |
| no curb on liars | 1.02 |
| a busy seed is spared whenever volunteers fill the downlink | 1.06 |
| prompt news of all scarce slices, to every follower | 0.93, for a quarter more messages |
| a helper fetches needed slices first, with the seed's whole window, and keeps half its credit for them | 0.94 and 0.96, in two trials. It is three more rules, and was not run on packets. |

## What stands in the way

`convoy` still loses about 0.8 s in each of its ten layers, and the front of `launch-night` with seed 1 still loses 65 s. Nobody can fetch a layer before the first chat reaches it, and a downlink that idles then never makes the time up.
In the layers that we printed, a spreader's first chunk reached its chat 0.4 s after the wish, which is five one-way trips and two queues. It then flowed at first at the rate that each hop had last measured, which was as low as 15 Mbit/s from a seed of 1,000.
And 31% of the times that a fast helper looked at its wishes, it had no credit left.
