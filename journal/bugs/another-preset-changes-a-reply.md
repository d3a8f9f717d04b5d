# A preset that nobody used overrode `--context`, and changed the model's replies

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** After `kestrel preset long m --context 16384`, `run m --context 4096` exited 0 with another reply than `run --file --context 4096`. The model has two sets of rotary factors, which llama.cpp picks by the context's size.

**Cause.** A preset's context took the place of the setting, even when that was a flag of this very command.

**Fix.** A context that is given by a flag or a variable comes before any preset. If the chat would work through a running kestrel in which a preset gives the model another, it is refused. See [what a name means](../what-a-name-means.md).

**Cost.** `serve --context N` now holds for models that have presets too. To keep theirs, save N with `kestrel config context`.

**Test.** `TestAContextThatIsTypedIsNeverOverruledByAPreset`.
