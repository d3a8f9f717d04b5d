# A GPU library that was cut short crashed every chat, even with `--gpu-layers 0`

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** With half of `libggml-vulkan.so`, or of a variant for another CPU, every chat ended with `SIGBUS`, and no file was named.

**Cause.** `ggml_backend_load_all_from_path` opens every backend in the folder. Linux's loader maps what the headers promise, and touches pages beyond the file's end.

**Fix.** The child chooses the backends itself, by the same scores as ggml, in `child/loader.go`. It opens none for a GPU under `--gpu-layers 0`. On Linux it first checks that the file is as long as its headers say.
A damaged backend is passed over, and named in the log and by `doctor`. A damaged main library is an error that names it.

**Cost.** None; a chat on the CPU no longer starts Vulkan. Damage that keeps a file's length is not found, since only the archive's hash is pinned.

**Test.** `TestADamagedBackendIsPassedOverAndNamed`, `TestADamagedMainLibraryIsNamed`, `TestAChatOnTheCPULoadsNoCodeForAGPU`, and the script `damaged-gpu-library-stops-cpu-chats`.
