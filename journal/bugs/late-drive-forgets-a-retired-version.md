# A donor that started once without its drive deleted its manifest of a replaced version

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Two donors started before their drives were mounted. With the drives back, all the slices were on both, but a turn on the replaced version failed with `no reachable holder`, and `leave` kept the slices.

**Cause.** A donor deleted a retired manifest as soon as it saw none of its slices, and nobody serves such a manifest.

**Fix.** It keeps every retired manifest for that version's week, and deletes it afterwards if it has none of the slices.

**Cost.** Three small files for each retired version stay for a week.

**Test.** `TestADonorThatStartsWithoutItsSlicesKeepsARetiredManifest` and `TestARetiredManifestIsForgottenOnlyOnceItIsDiscardedAndHasNoSlices`.
