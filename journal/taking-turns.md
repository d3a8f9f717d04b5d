# Several chats, and several models, at once

**Decision (stands).** Up to four chats with one model take turns in one process, each in a context of its own. The one that has computed least goes next, after each token of a reply and each layer of a prompt.
Idle models stay loaded while they fit together, for 30 minutes.

## The problem

A request for four tokens waited for all of a long reply, and for another chat's download, which can take an hour. llama-server answers it in 0.05 s. One "hi" to a model of 7 MB unloaded a large one, whose next turn then took 21 s and not 0.8.

## Options

| option | |
|---|---|
| put the chats' tokens in one batch, as llama-server does | The fastest in all: 88 tokens a second for four clients, against 65. But ggml chooses its kernel by the rows in a batch, so a reply would depend on who else was chatting. |
| several sequences in one context | A token's place in the cache then depends on the others, and attention adds up in the order of places. |
| a process for each chat | Each would hold its own dense weights and experts. |
| one context, swapped at each turn | Gigabytes would be copied for each token. |
| **a context for each chat** | The weights, the arena and the threads are shared, and nothing that is computed is. |

Only the last was built.

- **A context was not cheap.** llama.cpp writes zeros over all of it, an eighth of the RAM, to make or to empty one. That is why [side requests](long-prompts.md) got no second context. On Linux we replace that with `MADV_DONTNEED`, so a context takes memory as it fills. Another is opened only if all of it would fit.
- **Equal turns are not enough.** One layer of a long prompt takes as long as a hundred tokens of a reply, so with a step each, a short reply would wait a layer for every token. Turns go by time spent. A newcomer that started level with the others took 1.3 to 3.2 s for four tokens on two busy cores. It now gets a head start of a second, but only one in two seconds does, or a stream of short requests would starve a long one. That gave 0.64 to 0.86 s, or 1.6 while the model was still being read from the disk, and 1.2 beside a prompt of 2,000 tokens.
- **A chat that waits for the network [steps aside](waiting-for-slices.md).**
- **A GPU's gate has one log of picks,** so there chats change only between passes. Its memory is all planned for experts, so by default they [swap one context](sharing-a-gpu.md).
- **A cancelled chat that does not stop** used to have its process killed after 5 s. That now waits until no other chat wants the process. A template or schema that runs away [fails alone](a-request-fails-alone.md).

## Which models stay

Sizes decide, and not free memory, since a model that is larger than the RAM leaves none free. All may stay if they fit in three quarters of the RAM, or if all but the largest fit in a tenth.
No plan depends on what else is loaded, so no reply does. The arena gives way when memory is short.

An idle engine writes its last turn's slices back to the disk, even as it closes. Half an hour later, that could evict another model's last turn. So it gives that claim up when another model's turn begins.
