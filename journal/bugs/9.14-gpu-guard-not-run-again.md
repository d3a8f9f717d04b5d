# The guard that keeps an absent expert out of a GPU's reply has changed since it last ran on a real GPU

**Open.**

**Found by** a reading of [the journal](../gpu-speed.md).

**How it showed.** Nothing has failed. Saved conversations have never run on a real GPU either.

**Cause.** No GPU could be had, although we asked for one many times, with the tests built and packed.

**Fix.** None is known to be needed. The same tests pass on Vulkan's software device. With the check in `gpuGate.audit` taken out, `TestAnAbsentExpertOnAGPUIsNeverUsed` fails there in both of its cases, with wrong text. So it does test the guard.
`TestAConversationOnAGPUOutlastsARestart` is for saved conversations, and needs a real GPU, so it has never run.

**Meanwhile.** [A GPU is used only once it has passed the guard's check on that machine](gpu-is-used-unchecked.md). That check does not cover saved or swapped conversations, or batches of 8,192.

**Test.** `go test -run GPU ./internal/engine/llama`, on a machine with a GPU.
