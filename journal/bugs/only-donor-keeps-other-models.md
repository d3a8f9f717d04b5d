# A donor with `--only` filled up with models that its owner had left out

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** After relaying for one chat, a donor with `--only a` had 137 of model b's 170 slices.

**Cause.** Only orders consulted the choice. A relayed slice was stored whenever there was room.

**Fix.** The exchange asks `donor.StoresRelayed` first. A donor that leaves any model out, is leaving, is halted or lacks its drive passes slices on from memory.

**Cost.** Such a donor fetches a slice again for each crowd that it helps, even of a model that it takes.

**Test.** `TestADonorThatLeavesModelsOutStoresNothingThatItRelays`.
