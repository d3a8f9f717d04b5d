# After a string with a `minLength`, the grammar of a required call enforced nothing

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** A later argument went uncorrected, and the reply failed its validation.

**Cause.** The string's grammar allowed its own closing tag, so the rest of the call could pass for part of it.

**Fix.** A repetition that is long enough to match the closing tag excludes it.

**Cost.** Such a string cannot hold that tag, nor end in `<`.

**Test.** `TestARestrictedArgumentEndsAtItsTag`.
