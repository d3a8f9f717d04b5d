# Asking twice for a layer's last chunks

**Decision.** When less than 0.15 s of work is left for a chat's downlink, the chunks that are expected last are asked of a second source, and the first answer cancels the other ask. It stands, since 770e477.

## The problem

We printed the leading chat's state every 48 ms, on large swarm 214. Its downlink was full for 1.3 s of each layer, and then nearly idle for 0.6 to 0.8 s. In that time five sources each owed two to five chunks,
which they were sending in turn with another chat's. About forty other holders had nothing to do. One round trip and one chunk would have taken 0.2 s.

The scheduler already moves a late ask to a quicker source. But a move cancels the first ask, so it must be sure to gain, and it cannot tell which source will be held up. It also waited until the downlink's rate over a second had fallen.

## The options

The figures are sums of p99 excess over those without the option, simulated on 15 large swarms, 60 small ones, and two seeds of `cold-tail`. Each row is that change by itself.

| option | large | small | `cold-tail` | more bytes received, on small swarms |
|---|--:|--:|--:|--:|
| Move asks for a gain of 0.08 s, and not 0.2. | 1.00 | 1.01 | 1.03 | 0% |
| Move them eagerly as soon as under 0.5 s of work is left. | 0.96 | 1.01 | 0.96 | 0% |
| Ask twice when under 0.3 s of awaited chunks is left. | 0.96 | 1.08 | 1.07 | 7% |
| Ask twice when under 0.25 s of any work is left. | 0.88 | 1.02 | 0.90 | 4% |
| **The same at 0.15 s.** | **0.88** | **1.01** | **0.85** | **2%** |
| The same at 0.1 s. | 0.90 | 1.00 | 0.92 | 1% |
| At 0.15 s, with the second ask in the lowest class. | 0.91 | 1.00 | 0.91 | 1% |
| At 0.15 s, and moving eagerly as well. | 0.88 | 1.00 | 0.83 | 2% |

`launch-small` did not change in any row but the third, because its downlinks always have prefetching to do. Asking only sources that report a low load saved 1% of the bytes and no time.

*A wrong guess:* that a duplicate is free whenever the awaited chunks cannot fill the downlink. A chat that follows another has prefetching under way, and duplicates displaced that. The mean excess rose by 11%. All standing asks must count.

*A fault of the first draft:* a chunk that had been asked of two sources could not be moved again. When both died, a turn waited 83 s or failed. Now a silent source loses its ask whether or not another has it too.
Its silence also counts against it when the other answers first, or the endgame would hide a dead source, and it would be asked again for every layer.
