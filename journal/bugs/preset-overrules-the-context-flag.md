# One preset's context overruled `--context` for every chat with its model

**Fixed.**

**Found by** an outside test of the manual, followed to the letter.

**How it showed.** After `kestrel preset short m --context 512`, a long prompt failed with `raise --context`, and no value of that flag helped.

**Cause.** The same as [another-preset-changes-a-reply](another-preset-changes-a-reply.md).

**Fix.** The flag comes first.

**Cost.** As there.

**Test.** `TestAContextThatIsTypedIsNeverOverruledByAPreset`.
