# In a required call between tags, a valid string with `<` in it could not be ended

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** Under `minLength: 8`, `<b>hi</b>` failed the reply.

**Cause.** To keep the closing tag out of a string, the grammar takes `<` and what follows it for one character.

**Fix.** Once a string has a `<`, its least length is left to the validation, so the grammar refuses no valid one.

**Cost.** Such a string that is too short or too long fails the reply, and is not corrected.

**Test.** `TestARestrictedArgumentEndsAtItsTag`.
