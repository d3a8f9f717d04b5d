# A ban takes more than seconds to reach everybody if the catalogue is long and the tracker's uplink is small for the swarm

**Open.**

**Found by** an outside test of the operator's commands.

**How it showed.** A catalogue of 109 kB took 7.6 s to reach 15 donors at 2 Mbit/s. At that rate, 4,000 peers would need 35 s at 100 Mbit/s. The tracker and the seed hang up on the banned peer at once.

**Cause.** Every change sends the whole catalogue to every peer, within the host's `max-upload`.

**Fix.** None yet. A node can check only a whole catalogue against its signature, so sending less needs a new message for signed differences, which older nodes could not use. Sending catalogues outside the cap would break the owner's limit, and would not help on a link that is really that slow.

**Meanwhile** raise `max-upload` on the host, or add a tracker. Publishing with `--no-profile` keeps the catalogue short.

**Test.** `TestABanReachesEveryNodeOfASwarmWithALongCatalogueAndASlowTracker` is expected to fail.
