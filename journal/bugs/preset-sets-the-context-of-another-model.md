# A preset for `m` set the context of the other model `m:big`

**Fixed.**

**Found by** an outside test of the fix that let a preset's context reach a tagged model.

**How it showed.** After `kestrel preset quick m --context 256`, `m:big` refused a message of 1,000 tokens.

**Cause.** That fix counted a preset without a tag for every tag, even where the bare name is a model.

**Fix.** It counts for tags only if no listed model has the bare name.

**Cost.** None.

**Test.** `TestAPresetGivesNoContextToAnotherModelThatHasATag`.
