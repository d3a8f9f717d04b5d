# Long prompts, and requests on the side

**Decision (stands).** On a CPU, a prompt is cut into batches of 512 tokens or a sixth of what precedes them, which are [computed layer by layer](layer-by-layer.md). Elsewhere batches have up to 4,096 tokens, where memory allows, as this page explains. A conversation that another request would push out of the context is saved, and resumed with the same logits.

## Batches

Each batch of a prompt picks nearly every expert. Here are the reads for each expert that is used, with no RAM to spare, for 4,000 tokens on a small random model. The bar was one (`TestFourThousandTokensReadEachExpertOnce`).

| | batches of 512 | of 4,096 (9bb15cb) |
|---|---|---|
| a bare prompt | 7.2 | **1.0** |
| one message | 7.6 | 1.4, of which 0.4 is for the 11 tokens that open the reply, as a pass of their own |
| a history of 21 messages, evaluated afresh | 9.1 | **8.8, which misses the bar**; the reason is below |

The last bits of a logit depend on how tokens were batched, which rules out the obvious choices.

| option | |
|---|---|
| large batches only when `--memory` is short | Then `--memory` would change replies. |
| large batches only when the model is larger than the machine's RAM | It is sound, but does nothing for a user who lowers `--memory`, or whose GPU streams experts from RAM. |
| keep batches of 512, and take them through the model layer by layer | The logits would stay as they were. But it means copying and reordering llama.cpp's graphs, and in an architecture whose layers share a cache a mistake is a wrong answer. We built it [later](layer-by-layer.md). |
| **always as large as memory allows** | The size follows the machine's totals, as the context does, so `run --file` makes the same choice. |

What it costs:

- **No speed that we could measure.** A prompt of 2,000 tokens on four cores, with everything in RAM, on three machines: 332, 344 and 389 tokens a second before, and 416, 327 and 405 after (`-bench AgainstStock/qwen3moe/cpu`).
- **Memory:** by our estimate 1.1 GB for Qwen3-30B with 16 GB of RAM. A batch gets at most a quarter of what the experts could have had, and less if the whole model then fits. llama.cpp would also have set aside room for the logits of every token, 2.5 GB, and is now told that we need one.
  On six architectures, with contexts of 8,192 and 65,536 tokens, llama.cpp's own buffer grew by 53 to 114% of that estimate.
- **Editing the end of one long message** evaluates up to 4,096 tokens again, where it was 512.
- **A large batch can outlast the five seconds** that a cancelled child is given, so the gate abandons one at its next layer.

Batches still end where a message does, once they have 384 tokens, so that the next turn can reuse them. So the few tokens that open the reply are a pass of their own, and a history of many messages that
is evaluated afresh reads the model once for about every 400 tokens. Cutting less would make every later turn evaluate thousands of tokens again, and later turns are the common case.

## Requests on the side

Chat programs ask for a title, tags or suggestions between two turns, and each of those emptied the context. Up to eight conversations are now copied out of it, in at most an eighth of the RAM.
Around a request for a title, the next turn of a conversation of 3,024 tokens reused none of them before, and now reuses 2,978 (c985f77).
A second context would have been simpler, but takes its full size whatever it holds.

A restored token must be in the place where it was, or attention adds up in another order. For a model with a sliding window that took three tries:

| how it is saved | result on gpt-oss |
|---|---|
| one sequence | By llama.cpp's source, it leaves out the tokens that the window has passed. Not tried. |
| the whole context | **Different logits.** The search for a free place then starts again from the first, and a passed token's place counts as free. |
| **all sequences, restored as one** | The same logits. |

## A wrong answer that this found

We ran the test of this on tiny random models of the 65 architectures that we could generate. Six did not load, and two are diffusion models, which keep no context. One gave different logits: DeepSeek V4, on its third turn.
It did so before these changes too, with no request on the side. Its checkpoints include its sliding window, and restoring one moves the window's tokens, so a resumed turn differed in the last bits from the same conversation started afresh.

Such a model now returns to its checkpoint before every batch, fresh or resumed, so both do the same. All 57 then agree, and `TestAConversationOutlastsSideRequests` fails for DeepSeek V4 without that.
