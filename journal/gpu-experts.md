# Experts on the GPU, and most of the RAM for the rest

**Decision.** Experts go on the GPU as far as they fit, and a log of each layer's picks proves that no absent expert was used. The other experts may use most of the RAM. This stands.

Experts always stayed on the CPU, in half of the RAM. A model that fitted a GPU ran at the CPU's speed, and one that just fitted the RAM kept reading experts from the disk.

The logits were first compared on Vulkan's software device, and the choices below were reasoned. They have since [been measured on a real GPU](gpu-speed.md), which changed when a pass guesses.

## The guard

In RAM an absent expert is an unreadable page. A GPU has none, so something else must keep it from a wrong answer.

| option | |
|---|---|
| trust the gate | One missed operation is a wrong answer with no error |
| fill absent experts with NaNs | MXFP4 has no NaN, a kernel's `max` or clamp can drop one, and a router that sorts NaNs may pick an expert out of range |
| keep each layer's picks where they are, and read them afterwards | That changes where ggml puts tensors, and backends decide what to fuse by which tensors overlap, so the logits could differ from llama.cpp's |
| **have the graph copy its picks to a log, and check that afterwards** | One small copy for each incomplete layer, and one read for each graph |

`TestAnAbsentExpertOnAGPUIsNeverUsed`, with parts taken out:

| | |
|---|---|
| as it is | "yx", as from the whole file; with the experts out of reach, "no reachable holder" |
| without the check of the log | **"ww", and no error** |
| without the gate's stops | the error "an expert was used before it had reached the GPU" |

That test later stopped testing anything. It relied on a prompt's pass being optimistic, and [prompts then began always to stop](gpu-speed.md). With the check of the log taken out it still passed, and nobody took the check out again to see.
It now samples a reply of 100 tokens from a one-letter prompt, so that experts go on arriving after passes have become optimistic. It also puts the last expert out of reach, and wants an error after a true start of the reply.
On the software device, without the check, 2 characters of the 100 are wrong with both layers' experts on the GPU, and 1 with one layer's. Neither gives an error.

## Not stopping

Reading a layer's picks means waiting for the GPU, once for each layer of each token. A complete layer needs no stop, but a swarm's models are seldom complete. The log makes it safe to guess: after a pass that found everything
in place, the next runs straight through. If the log shows an absent expert, its tokens are dropped and it runs again with the stops. A wrong guess costs one pass, which is little beside fetching an expert.

A recurrent layer cannot drop tokens, and saving its state for every token would cost more than the stops. So hybrids at first always stopped at incomplete layers. To help them, a layer that is all on the local disk is uploaded whole.

## Prompts, with experts in RAM

For a batch of 32 tokens or more, llama.cpp copies the picked experts to the GPU. We had turned that off, since it read the arena behind the gate's back. Now llama.cpp's own tensors keep their usual shape and point to nothing readable.
Its copies are noted and not made; the gate makes them when it reaches the multiplication, so that all the missing experts are still one ask.

## RAM

The arena may now have 90% of the RAM, less the dense weights and the context. Half had been chosen because its memory is not the kernel's to take back. Instead it gives way by itself, at each miss and every second between chats,
when under 5% of the RAM is available. How much is resident never changes a reply, so that can follow the moment. The context and the layers on the GPU do change the logits, so they follow totals alone.

A 4.8 GB model, planning for 6 GB of RAM, on 4 threads of a busy machine. The limit was given to the plan and not enforced, so the last column shows that it was kept. One run, `-bench MostOfTheRAM`.

| the experts have | tokens/s | of stock llama.cpp's | the child's share of the RAM |
|---|---|---|---|
| half | 34 | 65% | 58% |
| **what is left** | 62 | 125% | 78% |

We did not look into why it beat stock; the arena's huge pages are the likely reason.

## A wrong guess

The first runs on the software device crashed in the driver, and we blamed the log's copies. But plain llama.cpp crashed there too, in other cases, and fewer did once freed memory was filled with ones.
Mesa 22 uses buffers that have been destroyed. The tests now preload a few lines that destroy none, and with them qwen3moe, qwen3next, Mixtral and gpt-oss all give llama.cpp's logits there.
