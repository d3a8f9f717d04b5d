# Sharing a GPU, and keeping it from slowing a large model

**Decision.** A model that is larger than the RAM gets batches of 8,192 tokens on a GPU, or else does not use it. Idle models make room when too little of its memory is free, and chats swap its one context through RAM.
This stands, and **has run only on Vulkan's software device.** `kestrel doctor --gpu` lets anyone with a real one check it.

## Long prompts

On a GPU each batch reads every expert. A history of 4,107 tokens read them 5.5 times, since its messages ended batches, where the CPU's [layering](long-prompts.md) read them 0.9 times.

| option | result |
|---|---|
| compute layer by layer on the GPU too | llama.cpp splits such a graph between backends, and our recording takes one graph. Not built |
| never use a GPU beyond the RAM | It loses the GPU's attention and dense weights for gpt-oss-120b or Qwen3-235B, whose batches are small |
| **one batch of 8,192, which no message ends, and which gets memory before any layer does** | Up to that length, a prompt is one batch, and so one reading |

A card that has no room for that batch gets no layers, unless `--gpu-layers` asks. For a model of DeepSeek's shape the plan leaves out 8 GB, and gives 12 GB six layers.
The next turn evaluates again up to 8,192 tokens, in the one reading that its own tokens would have needed. On the software device, a history of five messages reads each expert once.

## Free memory

A plan that shrank to what is free would make a reply depend on what else was running. So the plan still goes by totals, and what is free only decides whether idle models are unloaded first.
If that is not enough, the model is loaded all the same, with a warning. Only the engine's side of this has a test, in which the GPU is said to be full.

## A short request beside a long one

It used to wait for the whole reply. A second context would take a quarter of the card from experts for good. Instead, a chat that has had the context for a second copies its conversation to RAM when another waits.
It then keeps the context for a second and ten times what a swap takes. The long reply's log probabilities stay the whole file's. DeepSeek V4 does not swap, since restoring its window changes its logits.

## Damage to an expert that no chat needs

A layer that is wholly on the disk is uploaded before a chat. If one of its files had rotted and the swarm was gone, that upload failed the chat after a minute, though the chat never picked the expert.
Repeating the tests showed it, whenever a fill had completed a layer in time. The upload now downloads nothing, and the layer is left to be loaded on demand.

## The doctor

`kestrel doctor --gpu` passes its guard on the software device, which it uses if `GGML_VK_VISIBLE_DEVICES` names it. Its timing had not ended there after 14 minutes, so it now gives up after two.

## Not done

The library's cache of hot experts is still unused. A projector runs on the CPU.
