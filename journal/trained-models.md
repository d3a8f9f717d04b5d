# The first models that others trained

**Decision.** Granite 3.1 1B-A400M is the trained model of the tests and of the README's figures. The forecast of a first chat's download now depends on how many of its experts a token uses, and a first prompt that uses three quarters of them starts the fill. This stands, but the share is now [a fifth](first-copies.md#at-full-size-and-on-packets).

## The problem

Every figure for a real model came from random weights, from our own model of 8 MB, or from recorded routing. No real vocabulary had been run.

Granite has 24 layers of 32 experts, of which a token uses 8. In Q8_0 it has 1.4 GB, and a tenth of that is dense. It is the smallest trained mixture of experts that we could get.
`scripts/install-trained-models.sh` converts it with llama.cpp's own converter.

## What agreed

It ran unchanged. Through a swarm it gives the whole file's reply. Its tokens, and the lengths of its prompts, are those of Python's transformers, and its short greedy replies are llama-server's.
The Python packages of OpenAI, Anthropic and Ollama all drive it. `TestTrainedModels` keeps checking that. It [calls tools](learning-a-templates-markup.md#the-count) too.

## The share of experts that a prompt needs

    go test -run '^$' -bench 'ThatAPromptNeeds|DraftsOfA' -benchtime 1x ./internal/engine/llama

| model | a token uses | 30 tokens | 300 | 3,000 | forecast for 30: before | now |
|---|---|--:|--:|--:|--:|--:|
| Granite 3.1, on three texts | 8 of 32 | 86 to 92% | 96% | 98% | 33% | 96% |
| OLMoE, recorded | 8 of 64 | 76% | 95% | | 33% | 80% |
| DeepSeek V2 Lite, recorded | 6 of 64 | 76 to 81% | 99% | | 33% | 70% |
| Kimi Linear, recorded | 8 of 256 | 32% | 76% | | 33% | 33% |

**We had taken "a third" for a fact about trained models, and it is a fact about 8 of 256.** `kestrel show` foretold 562 MB before Granite's first token, where it takes about 1.3 GB.
Scaling the old curve's exponent by the fraction that a token uses is within ten points of all four at 30 tokens. At 150 it foretells too much for those with few experts: 98% for OLMoE's 90%.
The curve `1 - (1 - fraction)^(tokens^0.6)` is exact for one token, but was up to 28 points too low at 30.

## A draft's recall

Six replies of 100 tokens began with no experts, and no expert arrived before it was awaited.

| prompt | experts that were new to the replies | guessed by a draft | guesses that were used |
|---|--:|--:|--:|
| three words | 1,504 | 93% | 91% |
| a paragraph | 151 | 66% | 100% |

The expert that starts a draft counts as not guessed. After a paragraph, a token seldom lacks more than that one, which is why the second share is lower.
This agrees with [the small model that we trained](drafting-ahead.md). Leaving out one of 192 picks may matter more in a larger model, which nobody has measured.

## Against downloading first

    sudo go test -run '^$' -bench 'ATrainedModelsFirstReply/seed/(download|both)' -benchtime 1x ./test

These are the seconds for a reply of 260 tokens on an empty disk, with real packets from one seed, in three runs. Three cores ran the seed, the links and the engine's three threads.

| link | | first token | whole reply |
|---|---|---|---|
| 300 Mbit/s | downloading first | **39.4, 39.2, 39.2** | **46.1, 44.7, 44.6** |
| | Kestrel, with no fill in a prompt | 45.0, 43.6, 42.9 | 55.8, 54.1, 53.8 |
| | Kestrel | 40.5, 40.4, 40.5 | 66.5, 56.3, 53.5 |
| 1,000 Mbit/s | downloading first | 26.6, 26.7, 27.0 | 32.9, 32.6, 34.3 |
| | Kestrel, with no fill in a prompt | 19.4, 21.2, 21.8 | 29.4, 31.3, 32.8 |
| | Kestrel | **18.0, 17.2, 16.6** | **26.4, 26.5, 28.4** |

The first two rows of each link alternated. The third came later, on a busier machine, where one more run with no fill took 42.7 and 53.4 s, and 22.4 and 35.2.
An earlier round, which shared its cores with tests, took 90 and 77 s with Kestrel, and 53 and 34 without.

**With such a model, a plain download still wins wherever it fills the link.** It did not fill the gigabit, over one connection.

[The fill](filling-the-link.md) used to wait for the reply's second token, so the link stood idle at each of 24 layers. It now also runs while a first prompt has used three quarters of the experts in the layers so far.
That gains 3 to 4 s of the first token. We expected the whole reply to gain as much, and at 300 Mbit/s it gained nothing. One run's text, counted twice a second, shows where its 13 s after the first token go:

| seconds | |
|--:|---|
| 4 | the last tenth of the model arrives, and few tokens come |
| 7.5 | tokens come at two thirds of the file's pace. Three spinning threads share three cores with the node here, so this may be the benchmark's doing |
| 1.5 | `run` checks and syncs its files before it exits. The download is written nowhere |

### Where the 11 s went

We ran the 300 Mbit/s case again on four cores of a busy host, and counted the link's bytes twice a second. "After" has the two changes of 80f493a4.

| threads | | first token | last token | exit |
|---|---|---|---|---|
| 2 | downloading first | 40.2, 39.8 | | 57.4, 60.9 |
| | before | 40.3, 39.4 | 57.6, 55.9 | 59.0, 57.2 |
| | after | 43.4, 39.9, 39.2 | 59.1, 56.4, 55.0 | 59.7, 57.2, 55.7 |
| 4 | downloading first | 39.5 | | 53.1 |
| | before; after | 41.0; 41.3 | 75.2; 80.3 | 76.8; 81.1 |

**With cores to spare, the gap is within the noise of the engine's own speed,** which took 15 to 23 s over the same file. The first run "after" lost 4 s of its link, for a reason that we did not find.
With a thread on every core the reply crawled long after the download had ended. The node then took 0.5% of a core, but the links' emulator took 9% at a higher priority, and the host stole up to 30%. Every thread spins until the one that was put off returns.
So we take most of the 11 s to have been the benchmark's three threads on three cores. The one run of the download with four threads did not suffer so, and we have not shown why.

| what is the product's | before | after |
|---|--:|--:|
| the link idles while the engine starts. It now starts while the dense weights arrive | 0.6 to 0.8 s | 0.2 s |
| `run` reads its files again before it exits. It now does so on all cores | 1.4 s | 0.7 to 0.9 s |
| the link takes a second to fill, where TCP's start is shorter | 1.2 s | 1.2 s |

Kestrel cannot win by much here. The reply needs nearly all of the model, the link is full for all but 2 s, and little of the reply can be computed before the last expert has come.
The embeddings are 54 MB, of which a chat reads a few hundred rows. To page them as [lookup tables](lookup-tables.md) would save up to 1.4 s, but add a stop for each new page, and need a new manifest. That is not built.

### With cores to spare

These runs alternated on six cores of a busy host. Each cell has seconds.

| link | | first token | whole reply |
|---|---|---|---|
| 300 Mbit/s | downloading first | 39.2, 39.2, 39.3 | **44.6, 44.3, 44.5** |
| | ed313c81 | 38.8, 38.7, 39.0 | 46.7, 45.8, 46.2 |
| | 9f8604da | **38.7, 38.5, 38.6** | 46.3, 45.2, 46.0 |
| 1,000 Mbit/s | downloading first | 27.0, 27.1, 27.2 | 31.8, 32.8, 35.5 |
| | 9f8604da | **15.3, 15.0, 17.2** | **20.6, 20.2, 24.5** |

At 300 Mbit/s the reply takes 1.03 times as long as with a download, and the aim was under 1. The link is full for all but 0.9 s of the prompt, which needs 97% of the model.
Kestrel is 0.6 s ahead at the first token. It then waits 0.5 s for the last experts, computes about 1 s longer, and reads its files again for 0.7 s after the last token, which the download is spared. We kept that check.
From a full disk the first token takes 1.5 to 1.6 s, against 0.9 to 1.0 with `--file`.

### In a prompt

A forecast from the prompt's length would start sooner, but the length is itself a guess: Granite's template adds a system message to a question of two words.

**In a crowd it gains nothing.** In the simulation, `flat-half` is unchanged for six seeds, since its one layer has none ahead. With its experts as 8 layers of 16, these are the p99 ratios. That was not run on packets.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| no fill in a prompt | 1.89 | 1.57 | 2.53 | 2.22 | 2.16 | 1.53 |
| as it is | 1.88 | 1.57 | 2.73 | 2.27 | 2.14 | 1.52 |

## The test's margin

`TestTrainedModels` twice ran into the tests' four minutes, at load averages of 187 and 250. We suspected spinning threads, but it has only one. At 250 its first chat was still downloading, at 3 MB/s, between two programs under the race detector.
On two idle cores that step takes 44 s, the next slowest with a limit 28 s, and the whole test 188 s. The four minutes of that step now count from its last new slice.
