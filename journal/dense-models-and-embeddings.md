# Dense models, embeddings and reranking

**Decision.** A dense model is a manifest whose one layer has no experts. Embeddings and scores are a kind of request to the same engine, and each text is computed alone. This stands.

## The problem

`publish` refused a model with no experts, and no API gave embeddings. A program that searches documents therefore needed Ollama beside Kestrel.

## The manifest

| option | result |
|---|---|
| `"experts": 0`, and no layers | Honest, but 56a64e4b cannot parse it, so its trackers and donors would not carry the model. Several callers also divide by that number |
| cut the feed-forward layers into slices that pass for experts | Every token needs them all, so paging them gains nothing |
| **`"experts": 1`, and one layer that is `null`** | The format already allows it, for DeepSeek's first layers. The whole file is then the dense stream, in slices of 4 MiB, and no code of the swarm changed |

Dense weights are copied into memory, and not mapped, since a mapped file could change after it was verified. So a dense model must fit in RAM or on the GPU, where llama.cpp would page it from the disk at seconds for a token.
Nor are the weights repacked, since they must be [written back from memory](what-memory-hides.md).

Lifting the refusal also let in kinds of model that it had kept out by chance. Flan-T5 was published, and then aborted llama.cpp at every chat. `publish` and the loader now refuse whatever neither pools nor continues a text token by token.

## The request

A method of its own on the chatter would have repeated the choice of a version, the waiting, the room on the disk and the saving. So `Request.Texts` goes through `Chat`, and each text gives one piece.
The manifest copies the model's purpose from its header. Without that, asking a chat model for embeddings would download its dense weights only to be refused.

llama-server puts several texts in one batch, which makes a vector's last bits depend on its neighbours. We expected to pay for computing each alone, and did not:

| seconds, in three alternating runs | Kestrel | llama-server |
|---|---|---|
| all-MiniLM-L6-v2: one text of 8 tokens | 0.058, 0.072, 0.045 | 0.036, 0.035, 0.033 |
| 256 texts of 13 | 2.1, 2.0, 2.1 | 2.7, 2.6, 2.7 |
| 16 texts of 402 | 2.4, 2.3, 2.5 | 3.4, 3.4, 3.1 |
| SmolLM2-135M in Q8_0: a reply of 64 tokens | 0.67, 0.65, 0.69 | 1.0, 1.0, 1.0 |
| a prompt of 800 | 1.8, 1.9, 1.6 | 3.0, 3.2, 3.2 |

Both had two threads on a busy machine, and were called with OpenAI's Python package. This llama-server is conda-forge's build 9222, which is older than our libraries and compiled otherwise, so the table shows only that nothing is badly slow.
A GPU would gain far more from batches, and has not been measured.

## Agreement

Embeddings differ from that llama-server's by at most 0.0002 in any value, and scores by 0.00004. The counts of tokens are equal. `TestTrainedModels` keeps checking both.
ms-marco-MiniLM-L6-v2's scores all lie near zero, in both programs, so that model shows agreement and says nothing of quality.
Rerankers with a template of their own, such as Qwen3's, have not been run.
