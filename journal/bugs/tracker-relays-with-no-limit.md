# A tracker relayed as fast as it could, and not at 50 Mbit/s

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** With the seed off, a chatter behind a symmetric NAT pulled 193 MB through the tracker at several hundred Mbit/s.

**Cause.** The relay took its default only if it was given no limiter. Since `config` can change a running tracker's cap, every real tracker has one, which is infinite while `max-upload` is unset. The tests made relays with none, so they saw the default.

**Fix.** The relay always has a default limiter of its own, and chooses before each piece: the owner's cap if one is set, or else the default. Setting the owner's limiter to 50 Mbit/s would have been shorter, but it also paces manifests and, in `host`, [the seed](host-sends-twice-its-max-upload.md).

**Cost.** That pull takes 31 s, which is 50 Mbit/s.

**Test.** `TestARelayKeepsToItsDefaultWhileItsOwnerSetsNoCap`, and the script `links/tracker-relays-with-no-limit` on the built program.
