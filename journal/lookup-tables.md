# Lookup tables

**Decision (stands).** A model's lookup table is cut into at most 65,536 pages, and each page is an ordinary slice. The engine keeps none of it in memory: for each lookup it gathers just the rows that are named.

## The problem

Qwen3.8-Flash-Next has a table of 29 GB, and DeepSeek V4.1 one of 84 GB. A token reads some 16 rows, at places that a hash of the last few tokens chooses. We counted the table as dense weights, so all of it was
fetched before the first token, and held in RAM. A table of 5.2 GB took 5,228 MB through Kestrel, and 476 MB from the file.

Real tables would in fact have been refused. Converters pad them with spare rows, llama.cpp declares them without those when it loads our way, and we required the two sizes to be equal.

## How large a page should be

The rows are scattered, so nearly every new row costs a page. The share of a table that is fetched is therefore 1 − e^(−rows / pages), whatever its size.

| option | 150 tokens of 16 rows fetch, by that formula | |
|---|---|---|
| pages as large as an expert: 250 of a 5 GB table | all of it | |
| pages of one chunk, 256 kB: 19,000 | 12% | |
| **65,536 pages, of 76 kB there** | **3.6%** | With its experts, a flagship stays within the 100,000 slices that trackers are planned for. |
| 262,144 pages | 0.9% | Four times the files on every disk, and the entries in every tracker. |
| single small chunks of large slices | under 1% | It is the best in the long run. But the scheduler, the store and the web seed all deal in whole slices. |

Pages come between the dense slices and the experts, which is the order in which a token uses them. Fetching the rest of a model in idle time leaves them out; `kestrel pull --all` fetches them.

## In the engine

The arena could have held pages as it holds experts. But a prompt of 4,000 tokens touches 60% of them, and each resident page is a mapping, of which Linux allows 65,530.
Instead the gate stops at the lookup, reads and verifies the pages, copies the rows into a small tensor, and has the lookup read that. llama.cpp's own tensor points to nothing readable, so a mistake is a crash.

## The result

`go test -run '^$' -bench LookupTable -benchtime 1x ./internal/engine/llama`, six runs on three machines: a first chat of 145 tokens through a swarm, with a random table of 5 GB and logits equal to the whole file's.

| | share of the table's size | bar |
|---|---|---|
| pages fetched | 3.4% | 5% |
| all bytes received, with the rest of the small model | 4.0% | |
| the RAM of llama.cpp's whole process, with its experts and its context | 4.4 to 4.5% | 5% |

**The download keeps growing with use.** It passes 5% at about 210 tokens that are all new, and half at 2,800. Real text repeats itself, so it will be somewhat less; we have no trained model to measure that on.
Until its pages are here, each token also waits one round trip for them.

A table of zeros, as test models have, gives tens of thousands of slices with one name. The seed listed all the places of a name for each question about it, and spun for minutes. It now stops at the first.
