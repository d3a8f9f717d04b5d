# An earlier call's integer above 2^63 was shown to DeepSeek V4 and Kimi K3 as a string

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** The prompt marked the argument as a string, which the model would then copy.

**Cause.** The template was given a marked string in the number's place, and those templates ask for its type.

**Fix.** A smaller integer stands in for it until the prompt is finished.

**Test.** `TestALargeIntegerIsShownAsAnyOtherIs`
