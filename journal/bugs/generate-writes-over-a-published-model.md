# `generate` destroyed a real model's file

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `kestrel generate model.gguf` exited with 0, and left a synthetic model in place of the operator's only copy of a published one.

**Cause.** `synth.Generate` renamed its result over whatever had the name.

**Fix.** It replaces only an empty file, and looks again just before the rename. If the file is already the very model, it succeeds and writes nothing. It judges by the file itself, and not by what this data folder has published, so a service's files and an unfinished move are safe too. No `--force` was added, since deleting the file says the same.

At first any synthetic model was still replaced, since its flags make it again. But whoever has moved one out of the cache with `export --move` never knew those flags, and an operator may have forgotten them.

**Cost.** To generate another model under the same name, delete the file first.

**Test.** `TestGenerateReplacesNoOtherFile`, and the script `generate-writes-over-a-published-model`.
