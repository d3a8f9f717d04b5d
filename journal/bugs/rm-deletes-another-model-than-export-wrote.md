# `rm NAME` deleted another model than `export NAME` had written

**Fixed.**

**Found by** an outside test of the fix that lets `export` take a preset.

**How it showed.** A user kept the model `coder`, and had a preset of that name for `m`. `export coder` wrote `m`, and `rm coder` then deleted the kept model, saying only how much it had freed.

**Cause.** `rm` took no preset, and so was the one command for which the name still meant the published model.

**Fix.** `rm` refuses a name that a preset gives to another model, as the API's `delete` does. The hidden model is `NAME@VERSION`.

**Cost.** `rm` fails while the file of presets cannot be read.

**Test.** `TestRmRefusesANameThatAPresetGivesToAnotherModel`.
