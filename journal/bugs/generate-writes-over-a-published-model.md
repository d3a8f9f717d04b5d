# `generate` destroyed a real model's file

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `kestrel generate model.gguf` exited with 0, and left a synthetic model in place of the operator's only copy of a published one.

**Cause.** `synth.Generate` renamed its result over whatever had the name.

**Fix.** It replaces only an empty file or a synthetic model, and looks again just before the rename. It judges by the file itself, and not by what this data folder has published, so a service's files and an unfinished move are safe too. No `--force` was added, since deleting the file says the same.

**Cost.** A synthetic model is still replaced, even a published one. The flags that made it make it again.

**Test.** `TestGenerateReplacesOnlyASyntheticModel`, and the script `generate-writes-over-a-published-model`.
