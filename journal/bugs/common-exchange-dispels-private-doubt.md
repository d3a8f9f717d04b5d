# After a private restart, an old conversation that ended with thanks went to the new version

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The new version had since given the same reply to "Thanks!" in another conversation. The turn should have been refused.

**Cause.** A match of the latest reply and the message before it dispelled the doubt, although no earlier reply was known.

**Fix.** Every other reply must be known too, and not only by its opening, unless a later one is known with all of its history or by its call's id.

**Cost.** On a private machine that has restarted since a replacement, a trimmed history is also refused while it has a reply that is not known whole, such as a made-up greeting, a reply that the client has cut, or a short reply that has lost its question.

**Test.** `TestACommonExchangeLeavesAPrivateMachinesDoubt`, `TestASharedOpeningAndACommonExchangeLeaveAPrivateMachinesDoubt`
