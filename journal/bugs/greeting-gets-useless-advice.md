# A new conversation with a made-up greeting was told to start a new one

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** On a private machine that had restarted since a replacement, such a conversation was refused, and so was each new one.

**Cause.** A made-up greeting cannot be told from a reply that the machine has forgotten. The refusal is right, but its first advice did not fit.

**Fix.** It advises a new conversation that has no made-up greeting or example. As before, it also gives the name of each version, and the file to delete.

**Test.** `TestTheAdviceAfterAPrivateRestartFitsAMadeUpGreeting`
