# A pattern's `\s` had only the spaces of ASCII

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Under `^[\p{L}\s]+$`, a name was silently cut at its ideographic space, and a no-break space passed for `^\S+$`. pydantic's `\d` lacked other scripts' digits, and no pattern allowed an escape such as `\u001b`.

**Cause.** Only `\w` was spelled out, so the other classes kept Go's meaning. A class knew only JSON's short escapes of control characters.

**Fix.** `\s` and `\S` are spelled out as JavaScript or pydantic means them, and so are pydantic's `\d` and `\D`. A class allows the escapes of all its control characters.

**Cost.** If a class leaves out a few characters beyond ASCII, a model can write one as an escape. The validation then fails the reply.

**Test.** `TestAPatternsSpacesAndDigitsAreThoseOfItsWriter`
