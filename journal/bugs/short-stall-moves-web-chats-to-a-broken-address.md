# After a web server had stalled for 8 s, chats failed at its other, broken address

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** The sound address got no further request, and the chat failed after 65 s.

**Cause.** An address that had been silent was avoided for ten minutes, if any other accepted a connection. Nothing that the other did ended that.

**Fix.** The client remembers in whose place each address was dialled. An error there, a bad certificate or wrong bytes end the detour, and close the idle connections.

**What was tried.** Marking the second address as silent too would be shorter. But then one passing error would tie the node to a dead first address for ten minutes.

**Cost.** If the first address is still silent, one error at the second costs one more wait.

**Test.** `TestAFaultAtTheOtherAddressEndsADetour`.
