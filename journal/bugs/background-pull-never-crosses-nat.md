# `pull --background` fetched nothing from donors that only a relay could reach

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** Behind a symmetric NAT and with the seed off, it had no slice and no error after 130 s.

**Cause.** It asks in the lowest class, which never used a relay.

**Fix.** A slice that a chatter's user has asked for may use one, once it has been stuck with every holder out of reach. It stays in the lowest class. Guesses and donors' spare copies still use none, since relays are scarce. That includes a mirror's slices, which the scheduler cannot tell from spare copies.

**Cost.** Such pulls add to a tracker's relaying, within its limit.

**Test.** `TestScripts/background-relay.txt` in `internal/peer/schedule`, and the script `background-pull-never-crosses-nat`.
