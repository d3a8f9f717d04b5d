# llama.cpp crashed on the software device of Mesa 22's Vulkan driver

**Fixed.**

**Found by** the project's own tests of GPUs.

**How it showed.** With `GGML_VK_VISIBLE_DEVICES` naming that device and `--gpu-layers`, a chat failed with `llama.cpp stopped unexpectedly (signal: segmentation fault)`.

**Cause.** The driver binds every entry of a descriptor set, even those whose buffers are gone. Plain llama.cpp crashes there too. That variable makes llama.cpp list the device as a GPU.

**Fix.** Kestrel never chooses a software device, which is slower than the CPU anyway. If there is no other, `--gpu-layers` is refused for want of a GPU. The driver's fault remains, and the tests, which alone may use the device, still load a small library that keeps it from freeing buffers.

**Test.** `TestASoftwareDeviceIsNeverChosen`
