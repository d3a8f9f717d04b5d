# `pull --all` said nothing of a missing llama.cpp, so no chat then worked offline

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A program built from the source reported 100%, and offline it asked for a download.

**Cause.** Only `run` looked for the engine.

**Fix.** `pull` and `import` offer to install it, as `run` does, or say that it is still needed.

**Test.** `TestARealModel`
