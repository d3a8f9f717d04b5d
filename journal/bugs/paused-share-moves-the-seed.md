# A `share` with a given address that started while paused listed its seed at another port

**Fixed.**

**Found by** a review of the code, and then shown by a test.

**How it showed.** The seed was signed in at the port after the tracker's, although the router had granted it another.

**Cause.** A paused `share` does not ask the router, and took the lack of an answer for a router that forwards nothing.

**Fix.** It keeps the seed's listed port, and asks the router for that when the pause ends.

**Test.** `TestAShareThatStartsPausedKeepsTheSeedsPort`.
