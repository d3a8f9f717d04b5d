# A starving chat wins one chunk

**Decision.** The urgency that a chat claims because it has had no chunk for 15 s ends at an uploader as soon as that has sent it one chunk. It stands, since 1578d31.

## The problem

The lab's first runs of the new scheduler were slower than 55b2be3 on two large swarms that wait for their seed: 200 s against 183, and 190 against 175. The seed was as full as before, and repeated less, so only the order could be at fault.
We reproduced it in the simulation on large swarm 213, where the slowest turns were those of the *earliest* chatters. Serving the latest chat first should make that impossible.

We logged each choice that the seed made. After 160 s, the chats that it served claimed to be 227 s late, which none could yet be. The rest was starvation. A chat that has had no chunk for 15 s adds the square of the further seconds
to its urgency, so that it is served before it gives up. With 130 chats waiting for one seed, all of them starve in turn. The seed kept each claim until the chat's next request, and sent its whole ask meanwhile.
So nearly all of the uplink went round the crowd, and every slice arrived late. We infer that two changes since 55b2be3 had made that worse: asks at a seed grew larger, and requests came less often.

## The options

The figures are simulated p99 excess in seconds, with each option by itself. The sum is over two large swarms and eight small ones that also wait for their seed.

| | large 201 | large 213 | sum of ten |
|---|--:|--:|--:|
| 55b2be3 | 115 | 199 | 1,404 |
| the new scheduler, before the change | 120 | 235 | 1,407 |
| no bonus for the leading chat | 116 | 242 | 1,400 |
| a smaller bonus for fast askers | 115 | 235 | 1,375 |
| no throttle on heavy networks | 119 | 235 | 1,364 |
| **starvation ends with one chunk** | **112** | **194** | **1,354** |

The three rows before the last were our wrong guesses. In the lab, the two swarms that had got slower then took 170 and 169 s, and the seven large swarms of their kind fell from 0.92 of 55b2be3 to 0.88.
On 76 swarms of all kinds the change moves the p99 ratio by −0.006, within an interval of −0.028 to +0.015.

It needs a field in `Request`, because the chat cannot withdraw its claim in less than a round trip, and a seed sends ten chunks in that time. A reader of protocol 7 skips the field, and behaves as before.

## What is left

Two more changes would help these swarms on top of that one, and we kept neither.

- Without the throttle, the sum is 1,278, or 6% less. Serving the latest first gives a few honest networks most of a seed, just as liars would take it. The throttle is what keeps [attacks](hostile-bars.md) within their bars.
  Next we would believe a claim for as long as the uploader has itself seen that network wait.
- If a tenth of a turn's lateness carried over to the next, and not four tenths, the sum would be 1,302. But the mean excess would rise by 2%.
