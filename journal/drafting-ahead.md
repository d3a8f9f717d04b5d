# Drafting ahead while the engine waits

**Decision.** When a token of a reply needs an expert that is not on the disk, llama.cpp runs on without it, through that token and up to four more, and what they pick is fetched.
We call that a *draft*. It is then taken back, so it cannot change a reply. Prompts get no drafts. This stands, but it rests on the recall of a small model, and of [Granite](trained-models.md#a-drafts-recall).

## The problem

An engine learns of one layer's experts at a time. So a reply pays a round trip for each new expert, and in a crowd only that expert's few holders work for it.
[The fill](filling-the-link.md) hides those stops when the whole model fits and uplinks are idle, and not otherwise. Meanwhile the processor idles.

We would build a draft only if it took 0.1 off the p99 ratio with the fill in place. That depends on how often it is right, and we found no published figure. A dry pass on fledgling had recalled 64%.

## How often a draft is right

[`models/draft.py`](../models/draft.py) trains a model of 640 million weights, with 24 layers of 128 experts of which a token uses 8. It had three minutes on an H200, and 9 million tokens of English:
the King James Bible, the GCIDE dictionary, and the manuals of Linux and Python. Then 32 chats of 30 and 100 tokens began with no experts, and were stopped where an engine would wait.

Only experts that are new to the chat count, since only those are fetched. Each cell has the share of them that was guessed, and then the guesses made for each one needed.

| | the next layer | all later layers | token +1 | +2 | +3 | +4 |
|---|---|---|---|---|---|---|
| later routers, applied early | 83%, 1.04 | 62%, 2.01 | | | | |
| **a draft, in which absent experts give zeros** | 98%, 0.99 | 95%, 1.00 | 88%, 0.97 | 77%, 0.91 | 72%, 0.90 | 70%, 0.91 |
| a draft, in which the next best expert stands in | 97%, 0.99 | 95%, 1.01 | 88%, 0.99 | 80%, 0.95 | 75%, 0.94 | 73%, 0.94 |
| the draft with zeros, after a fifth of the training | 98%, 0.99 | 88%, 0.93 | 83%, 0.91 | 76%, 0.88 | 69%, 0.83 | 65%, 0.86 |
| a control, with every expert present | 100% | 100% | 100% | 100% | 100% | 100% |

The cells rest on 180 to 4,500 experts each. In a prompt, where no expert is present yet, a draft recalled 80% and early routers 84%, but a prompt uses two thirds of all experts anyway.

We had expected about 64%. That figure came from leaving out half of the experts at random. In a reply, the chat already has nearly all that it picks, so a draft differs from the real pass by one or two experts in 192.
It also draws its tokens with the reply's own random numbers, so it mostly draws the same ones.

**What this does not show.** The model is small and barely trained (its held-out loss is 3.9), so each expert may matter less than in a real one. Its chats use 90% of its experts, where Kimi-Linear's recorded one uses 76%.
It shared the random numbers in the way that agrees most often, and llama.cpp's way may agree less. On fledgling, where a token has only 8 experts in all, about half of the product's guesses are right.

## What that gains in a crowd

Commit 2f546ee gives the simulated engine guesses of a chosen accuracy, which take as long to compute as real passes. These are 46 of the 49 drawn swarms from 201 to 440 that replay recorded routing; the other three take too long.
They have the fill and no usage profile, and a p99 ratio of 1.048 and a mean ratio of 0.967 without guesses.

| guesses | change of the p99 ratio, and its 95% interval | of the mean ratio | of overfetch |
|---|---|---|---|
| early routers | +0.06 (0.02 to 0.11) | +0.06 | +0.012 |
| early routers, in prompts too | +0.13 (0.08 to 0.19) | +0.11 | +0.030 |
| a draft at every stop, through four more tokens | −0.14 (0.11 to 0.18) | −0.07 | +0.005 |
| the same, in prompts too | −0.11 (0.07 to 0.16) | −0.04 | +0.020 |
| that again, fetched as urgently as what the engine waits for | −0.03 (noise) | +0.02 | +0.015 |
| **as built: one draft for each token, which is then computed again** | **−0.13 (0.10 to 0.18)** | −0.06 | +0.005 |
| as built, but only to the end of the token | −0.06 (0.03 to 0.08) | −0.02 | +0.004 |
| as built, if only 70% were right in that token, and 50% in the next | −0.01 (noise) | +0.01 | +0.010 |

For comparison, the fill alone is worth −0.02 of the p99 ratio and −0.06 of the mean ratio on these swarms. The row in bold is this, at that commit:

    kestrel-lab sweep swarms/ --no-profile --vs draft.undo=true,draft.layers.recall=0.95,draft.layers.asked=1,draft.tokens=4,draft.first.recall=0.88,draft.first.asked=0.95,draft.decay=0.92

Early routers lose because half of their guesses are wrong. Guesses in a prompt lose too. Its layers already ask for enough at once to keep a link busy, and donors' traffic rose by two fifths, which we take to be fetching for guesses.
The last row says that a real model which drafts much worse than ours would gain nothing, and would lose nothing either.

## How it is built

| where a draft keeps its state | |
|---|---|
| in a second context | That doubles the memory for the conversation, and each token must be copied to it or computed twice. |
| **in the real context, and it is taken back afterwards** | It takes no memory, and by the table above the layers that are computed twice cost next to nothing. |

Taking tokens back is what a next turn does already. A hybrid model needs a copy of its recurrent state first, so it drafts only after a token that has stalled. DeepSeek V4 makes no drafts, since restoring its state moves its sliding window.
`TestADraftLeavesNoTrace` compares every logit with the whole file's, and fails if the state is not restored or the sampler is not copied.

A draft ends at the first layer after its expert has come, so it uses only time that would have been idle. Guesses evict nothing, count as no use, and cannot fail a chat.
The scheduler fetches them by [the rule for all guesses](guessing.md#one-rule-for-drafts-and-the-endgame-too), whose page has what they gain with flat routing.

An account in units of one wait gains one for each right guess. It loses one for each wrong guess, and the time of the layers that are computed twice. When it is overdrawn by 16, drafts rest for 64 tokens.
That covers both a model that guesses badly and a machine whose tokens take longer than its waits.

[The first reply from end to end](filling-the-link.md#on-llamacpp-from-end-to-end) has what it gains on llama.cpp itself.
We ran its 1,000 Mbit/s case again at 611f9d0a, once each, on six cores of a busy host. From the first token to the last took 46.4 s with neither drafts nor the fill, 26.7 with the fill alone, and 24.5 with drafts alone.
They fetched 968, 1,433 and 972 slices. The first run met the busiest time, which flatters the other two.

## On a GPU, beside other chats, and in a full cache

| case | how | result |
|---|---|---|
| experts on a GPU | An absent expert reads as zeros there already, so the gate skips the upload, and the audit skips the draft. | The logits are the file's on Vulkan's software device. No real GPU has run it, and it is not timed. |
| beside other chats | A draft starts only if no other chat is ready to compute, and ends at the next layer when one is. The pager fetches the guesses of all chats. | The logits are the file's. It is not timed. |
| a full cache | Once the turn had had to evict, a draft cleared up to a quarter of the cache for its guesses. | **It lost, and is gone.** 63521c6e has it. |

The last was run on kernel links of 300 Mbit/s, with four layers of random weights in Qwen3-30B-A3B's shape, a cache of 400 MB and a reply of 260 tokens.

| | MB received | last token, s |
|---|--:|--:|
| no drafts | 1,365, 1,365 | 50.3, 50.5 |
| drafts that evict | 1,601, 1,612 | 52.8, 52.2 |
| the same, with arrived guesses held as the turn's own slices are | 1,666 | 55.9 |

We took the extra bytes for guesses that were evicted before their use, but the third row says otherwise. The model may simply draft badly, since one blank expert is a large part of four layers. We did not run it with room to spare, which would tell.
