# A node with `no-idle-fetch` fetched slices for other people

**Fixed.**

**Found by** an outside test of the owner's limits.

**How it showed.** An idle `serve --no-idle-fetch` downloaded and stored a dozen slices while others chatted.

**Cause.** The setting reached only the chatter's own fetching, and not the part that grants neighbours' wishes.

**Fix.** Whatever stops fetching in the background stops that too, at once, and the neighbours are told. So the last fifth of `monthly-cap` is not spent on relaying either. A donor still fetches the copies that it is assigned.

**Cost.** Such a node no longer relays for peers behind NAT.

**Test.** `TestAChatterWithNoIdleFetchFetchesNothingForOthers`.
