# A node with `no-idle-fetch` fetched slices for other people

**Fixed.**

**Found by** an outside test of the owner's limits.

**How it showed.** An idle `serve --no-idle-fetch` downloaded and stored a dozen slices while others chatted.

**Cause.** The setting reached only the chatter's own fetching, and not the part that grants neighbours' wishes.

**Fix.** Whatever stops fetching in the background stops that too, at once, and the neighbours are told. So the last fifth of `monthly-cap` is not spent on relaying either. A donor also takes no new copies then, and goes on serving those that it has.

**Cost.** Such a node no longer relays for peers behind NAT, and such a donor takes no part in repairs. It logs that.

**Test.** `TestAChatterWithNoIdleFetchFetchesNothingForOthers`, `TestADonorTakesNoCopiesWhileItMayNotFetchInTheBackground`.
