# Installing llama.cpp overwrote the user's own build

**Fixed.**

**Found by** reading the code of `--llama-dir`.

**How it showed.** With `--llama-dir` or `$KESTREL_LLAMA_DIR` naming another build, `kestrel engine install` replaced those of its ggml libraries that had the pinned ones' names, also with `--cuda`. Chats then used the pinned build.

**Cause.** The one setting says both where to install and which build to use, and the installer was older than that second meaning.

**Fix.** The installer refuses a folder that has another build. The test is `TestInstallLeavesAnotherBuildAlone`.
