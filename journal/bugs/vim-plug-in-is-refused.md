# llama.vim got no completions once it had gathered any context

**Fixed.**

**Found by** an outside test with the fields of the plug-in's source.

**How it showed.** 400, "the field time is not supported".

**Cause.** The entries of `input_extra` were decoded as the engine's own type, which allows no other field.

**Fix.** They have a type of their own, in which `time` is harmless.

**Cost.** None.

**Test.** `TestAnEditorMaySayWhenItGatheredAFile`.
