# A GPU was used by default, although its guard against absent experts had never been checked on it

**Fixed.**

**Found by** an outside test of the project's own records.

**How it showed.** Nothing had failed. But a GPU reads an absent expert as zeros, the guard against that [had changed since it last ran on hardware](9.14-gpu-guard-not-run-again.md), and CUDA had never run. Only a user who typed `doctor --gpu` would have learnt of a fault.

**Cause.** The check existed, but nothing depended on it.

**Fix.** The engine's process names its GPU together with the files of Kestrel, llama.cpp and, on Linux, the driver. If `gpu-checks.json` in the data folder has no verdict for that, the check runs before the model is loaded. A GPU that fails, or whose check cannot be run, gives way to the CPU, for whole files too, so that the two still agree. A failure is remembered, since a guard that fails only now and then would otherwise pass in the end. `doctor --gpu` replaces the verdict.

**Considered and rejected.** Asking for the device in a process of its own before each load, which every machine without a GPU would pay for. Checking once in each process, which every `kestrel run` would pay for.

**Cost.** The first load after a change of card, driver or program takes four loads of a tiny model longer: 14 s on Vulkan's software device, and unmeasured on a real card. A machine with no GPU pays nothing.

**Test.** `TestAGPUIsUsedOnlyOnceItHasPassedItsCheck`, on the software device.
