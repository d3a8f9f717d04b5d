# A usage profile, signed when a model is published

**Decision.** `publish` holds six sample chats with the operator's copy, or reads an importance matrix, and signs the counts into the catalogue. Trackers count each sample as one network's vote, and
nothing else treats them specially. This stands. It is worth much where a few experts are hot, and little with real models' flat routing.

## The problem

Until somebody had chatted, trackers knew nothing of which slices are hot. Those had no more copies than any other, and the first chatters had nothing to prefetch. In large swarms theirs were the slowest turns.

An earlier trial took 0.29 off the p99 ratio of 14 large swarms, but it borrowed six of the chatters' own turns. Here the samples are the product's own prompts, and with recorded routing they are conversations that no chatter draws.

## What it gains

All figures are simulated, on the scheduler of f6eb299, with `kestrel-lab sweep FILES --no-profile --vs profile=true`. No turn failed.

| swarms | p99 ratio without it | with it | mean ratio without it | with it |
|---|---|---|---|---|
| 13 large ones from 202 to 224, on an ordinary day | 3.46 | 2.47 | 2.69 | 2.44 |
| 6 large ones from 201 to 215, at a launch | 1.20 | 1.14 | 1.29 | 1.22 |
| **flat routing:** `real-routing`, seeds 101 to 103 | 1.85 | 1.84 | 1.51 | 1.50 |
| **flat routing:** 5 small ones with DeepSeek-V2-Lite's | 0.69 | 0.60 | 0.77 | 0.61 |

In the first row the change has a 95% interval of −0.4 to −2.1. In five of those swarms p99 excess falls by over half, as from 31 s to 7 and from 41 to 11. In four it moves by a tenth or less, as from 105 s to 102.

With flat routing a chat uses most of the model, so six samples mark most slices as likely and none as hot. `real-routing` gave 83, 76 and 103 s without a profile, and 86, 79 and 96 with one.
The five small swarms' change in p99 is at the edge of the noise. The traces of OLMoE and Kimi-Linear have one conversation each, so they can have no honest profile.

## What else was tried

Commit 1639e24 has these, each behind a switch. They ran on the 13 large swarms.

| trial | switch | p99 ratio | mean ratio |
|---|---|---|---|
| the profile, as it ships | | 2.47 | 2.44 |
| placement ignores all demand, so that only prefetching gains | `placement.trialblind=true` | 2.60 | 2.50 |
| hot slices prefer fast and dialable donors still more | `placement.trialhotpower=1` | 2.48 | 2.43 |
| hot slices get their extra copies from the third on | `placement.trialearly=true` | 2.45 | 2.40 |
| the samples' replies have 40 tokens, and not 60 | `trialreplytokens=40` | 2.47 | 2.41 |

We expected the gain to come from more and faster holders. Nearly nine tenths of it comes from prefetching. We take the reason to be that the first chatter can ask for every layer's hot experts at once, and so draws on all of their holders.
The three refinements change the p99 ratio by less than the noise of 0.1, so they were removed.
