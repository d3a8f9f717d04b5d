# A ban took more than seconds to reach the peers to which a slow tracker was sending a large manifest

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** A host that could send 2 Mbit/s published a model of 15,000 experts, and then banned a network. The last of 15 donors had the ban after 28 s. Where the line itself was that slow, it took 53 s.

**Cause.** A session is one stream, and a manifest was one frame in it. So a catalogue could not be sent until that frame had ended, and all the peers' manifests share the uplink.

**Fix.** A tracker sends a manifest of over 32 KiB in parts. While a part waits for the uplink, every message that answers no query goes ahead of it. A part also waits until the session's congestion window has room, so that little is queued on a slow line.
A catalogue is now sent as a patch from 3 KiB, not 8 KiB, so that a ban is always a small write, which does not wait for the cap. The two cases now take under a second, and 6 s. [A later fix](ban-on-a-slow-line.md) shortened the second.

**Cost.** `GetManifest` gains a field within protocol 9, and `ManifestPart` is a new kind of message. If either end is of an earlier build, the manifest comes whole, as before. A session over TCP can still have 128 KiB queued ahead of a ban.

**Test.** `TestABanOvertakesAManifestThatASlowTrackerIsSending`, `TestOnlyAnswersWaitBehindAManifestInParts`, `TestPartsCountAsOneTransferAndCannotGrowWithoutEnd`, and the script `ban-on-a-slow-line`.
