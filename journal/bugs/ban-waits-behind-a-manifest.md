# A ban takes more than seconds to reach the peers to which a slow tracker is sending a large manifest

**Open.**

**Found by** an outside test of the network.

**How it showed.** A host that could send 2 Mbit/s published a model of 15,000 experts, and then banned a network. The last of 15 donors had the ban after 28 s. The tracker and the seed hang up on the banned peer at once.

**Cause.** A session is one stream, and a manifest is one frame in it. So a catalogue cannot be sent until that frame has ended, and all the peers' manifests share the uplink.

**Fix.** None has been tried. Sending a manifest in parts needs a change of the protocol. Sending only a few manifests at a time would spare most sessions, but the peers that wait for theirs would take the silence for a failure.

**Meanwhile,** ban before you publish, or raise `max-upload` on the host until the manifest has spread.

**Test.** `TestABanOvertakesAManifestThatASlowTrackerIsSending` is expected to fail. The script of the same name shows it.
