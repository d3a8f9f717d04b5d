# A node that was short of descriptors sent a web request into its own network

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** A neighbour with a public address on the volunteer's link got `GET /m.gguf`.

**Cause.** The dial took the last descriptor. The list of interfaces then failed, and the error was taken for an empty list.

**Fix.** No address is permitted while the list fails, and that refusal is not remembered. A system that bars a process from the list for good still has the private ranges refused. The watch for a change of network, which took the same failure for a move and broke every connection, now skips it.

**What was tried.** Waiting for a descriptor there would wait for the one that the dial itself holds.

**Cost.** Web downloads wait until the node has a descriptor to spare.

**Test.** `TestNoAddressIsPermittedWhileTheOwnOnesCannotBeListed`.
