# Dense bytes that a turn does not need

**Decision.** A chat goes on fetching all dense weights. Paging the embeddings would usually lose time, and skipping the tensors that are never loaded saves about 2%, on a few flagships only. This stands.

## The problem

The dense stream is fetched whole before the first token. It has two kinds of bytes that a turn may never read: most rows of the token embeddings, and the block for multi-token prediction, which llama.cpp skips.
Neither can move p99 excess, since a turn's floor would shrink by as much. They could shorten the whole wait.

## The embeddings

A token's row is needed as soon as the token is sampled, and nobody can know it before. So each new page is one more stop in the reply.

We tokenized 22 English texts, which were our guides and Debian's licences, with Granite's vocabulary of 49,155. Each cell is the mean of 500 passages, with a prompt of 60 tokens.
These are human and model-written texts, and no model's replies. Low token numbers are the common ones, so the last two rows fetch those with the dense weights.

| page | fetched at once | a reply of 32 tokens: share fetched; stops | of 260 tokens |
|---|---|--:|--:|
| 32 kB | nothing | 3%; 14 | 8%; 83 |
| 256 kB | nothing | 15%; 8 | 30%; 41 |
| 32 kB | the first quarter | 26%; 3 | 27%; 23 |
| 32 kB | the first half | 50%; 1 | 51%; 10 |

A stop for one slice took [0.23 s among real peers](real-peers-at-the-target.md). The table below is worked out from that, for a downlink of 300 Mbit/s. Each cell is the seconds saved, or lost, with the best row above for each, and then with the first.

| table | a reply of 32 tokens | of 260 | a first chat takes about |
|---|--:|--:|--:|
| 54 MB, Granite's | 0.4; −1.8 | −1.5; −18 | 40 s |
| 175 MB, as a model of 21 GB has (152,000 rows of 2,048 at 4.5 bits) | 2.8; 1.4 | 0.1; −15 | 375 s |
| 824 MB, as in the flagship below | 18; 18 | 11; 1.2 | 2,400 s |

So the best choice saves under 1% of a chat, and which choice is best depends on the reply's length. A larger vocabulary would have more stops than these, and so would other languages.
Later turns, which otherwise hardly stop, would go on paying. A model whose output layer shares the table, as Granite's does, reads all of it for every token anyway, so its row is only an illustration.

*A wrong guess:* we had put the saving at 2 to 6% of a chat. That counted the bytes, and not the stops.

## Tensors that are never loaded

In [one log of loading GLM-4.7](https://github.com/ikawrakow/ik_llama.cpp/issues/1162), the skipped block has two more copies of the vocabulary's table, of 824 MB each, and 81 MB of smaller matrices, beside its attention.
Its experts are 1.6 GB, but they are slices of their own, which no chat asks for. So about 1.9 GB is fetched in vain. The model's other layers make about 145 GB, of which a first chat needs some 90: **about 2%.**
That is the worst case that we found. A block that has no such copies is one layer's dense weights in 60 or more, which is about 0.3% of a first chat. Most models have no such block.

Publishing those tensors as [lookup tables](lookup-tables.md) that nobody reads looks free, but is not:

- Which tensors are skipped is llama.cpp's choice, and differs between its versions. One that uses the block to draft tokens needs them, and a manifest outlives the engine.
- Chatters of 56a64e4b would have to run such a manifest too, and they know only one kind of table.
- The engine could instead leave out the dense slices that lie wholly in skipped tensors. But four other parts take a model to be usable only with all its dense slices: the pager, the order of deletion, the inventory and the forecast.

Try again if a popular model of ordinary size has such copies.
