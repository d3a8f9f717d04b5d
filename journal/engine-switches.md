# Which of the engine's switches are off by default

**Decision.** Seven switches that affect the engine's speed stay off unless someone asks for them. This stands.
The comment beside each switch gives the same advice. This page says what that advice rests on, and where it rests on no measurement of ours.

| switch | what it gains | why it is off | when to turn it on | evidence |
|---|---|---|---|---|
| `Load.Stock` | llama.cpp repacks weights for the CPU, which can be faster on some CPUs and tensor types. | Repacking reads every expert at load, so a model that is fetched on demand cannot use it. It also changes the logits. | In benchmarks against plain llama.cpp. | We have not measured repacking by itself. `BenchmarkAgainstStock` compares the whole engine with it. |
| `Load.RAMBytes` | Nothing. It makes the engine plan for a smaller machine. | The real size of the RAM gives the best plan. | To benchmark a model that nearly fills the RAM. | [gpu-experts](gpu-experts.md) has the figures from `BenchmarkModelOfMostOfTheRAM`. |
| `Settings.CPUOnly` | It leaves the GPU's memory to other programs. | A GPU usually computes much faster. | When the GPU is needed for something else, or its driver crashes. | [gpu-speed](gpu-speed.md) has the speeds on one GPU. |
| an integrated GPU, through `Settings.GPULayers` | It takes work off the CPU. | We expect it to be no faster on most machines, because it shares the CPU's memory, whose bandwidth limits a reply. | On a machine whose integrated GPU is strong. | We have not measured one. |
| `Settings.NoDraft` | It saves the CPU time of running ahead, and the downloads of wrong guesses. | Most guesses are right, and each right one saves a wait for the network. | When llama.cpp fails to undo a draft, or CPU time or data matters more than waiting. | [drafting-ahead](drafting-ahead.md) |
| `Settings.HashLogits` | Two runs can be compared exactly. | It hashes about 600 kB for each token. | In tests, or to find out why two replies differ. | [replies](replies.md) |
| the CUDA backend | An NVIDIA GPU uses NVIDIA's own kernels instead of Vulkan's. | It is large, and needs NVIDIA's toolkit. | When the toolkit is installed, and Vulkan is slow or missing. | We have never run it. [releases](releases.md) says how it is installed. |
