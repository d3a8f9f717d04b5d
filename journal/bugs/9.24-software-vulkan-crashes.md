# llama.cpp crashes on the software device of Mesa 22's Vulkan driver

**Open.**

**Found by** the project's own tests of GPUs.

**How it showed.** With `GGML_VK_VISIBLE_DEVICES` naming that device and `--gpu-layers`, a chat fails with `llama.cpp stopped unexpectedly (signal: segmentation fault)`. Without that variable the device is never chosen.

**Cause.** The driver binds every entry of a descriptor set, even those whose buffers are gone. Plain llama.cpp crashes there too.

**Fix.** None. The tests load a small library that keeps the driver from freeing any buffer. That leaks without limit, so it cannot be shipped, and the fault is in neither Kestrel's code nor anything that it can configure.

**Meanwhile.** Do not select the software device. It is slower than the CPU, which is what Kestrel uses when there is no real GPU.

**Test.** `TestVulkansSoftwareDeviceWorksUnaided`.
