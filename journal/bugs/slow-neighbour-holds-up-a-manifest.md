# A slow neighbour made a first chat wait for its manifest at an idle tracker

**Fixed.**

**Found by** an outside test of [the line for manifests](../manifests-in-a-crowd.md), which had brought it in. No release had it.

**How it showed.** Two chatters behind one carrier began a model of 15,000 slices. The one on a fast line waited 31 s beside a neighbour on 128 kbit/s, and 67 s beside one on 64. On ed313c81 it waits a second.

**Cause.** `manifestQueue.grant` took a slow reader for a full uplink, and then gave each subnet only one place.

**Fix.** There are always eight places, whichever subnets ask. The chat in the script was then answered within a second. [Eight slow readers at once](eight-slow-readers-hold-up-every-manifest.md) still hold the line up.

**Test.** `TestAFewSlowReadersDoNotHoldUpTheirOwnSubnetsManifests`.
