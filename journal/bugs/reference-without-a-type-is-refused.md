# An `item_reference` that left out its `type` was refused

**Fixed.**

**Found by** a reading of the code.

**How it showed.** OpenAI's API allows that. Kestrel answered that a message had no role.

**Cause.** An item with no type was always taken for a message.

**Fix.** An item that has nothing but an id is a reference.

**Test.** `TestAReferenceNeedsNoType`
