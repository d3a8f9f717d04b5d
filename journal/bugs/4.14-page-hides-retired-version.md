# The chat page did not say that a reply came from a replaced version

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The API's answer said `replaced`, and the page showed nothing of it.

**Cause.** The page did not read the field `kestrel`.

**Fix.** A turn keeps its version, and its footer says if that is retired or unconfirmed.

**Test.** `TestThePageNamesARetiredVersionAndKeepsIt`
