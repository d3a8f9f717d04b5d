# A donor that had lost both copies of a retired version's manifest kept those slices when it left

**Fixed.**

**Found by** the project's long storm, which spoils a third of a donor's files at once, and by an outside test of `leave`.

**How it showed.** `leave` kept the slices and said that no other copy could be found, although another donor had them. In a run of seed 270307 that logged every question to a witness, the leaver reached every donor, and never asked about the three slices that it kept needlessly.
Seed 270308 failed in the same way. Its leaver had been restarted on a rotten disk, and kept 41 slices of which it could name one. The other 40 are as many as one version has.

**Cause.** Nobody serves a retired manifest, and without one a donor could neither name a slice to a witness nor be a witness for it.

**Fix.** A slice's file name has its hash and its sizes, which is all that a proof needs. So a challenge for a slice that no listed model has now carries the hash, and neither end needs the manifest. That goes for `leave`, a lowered cap and an order that needs the room.
A witness does not answer by hash for what it keeps only for another swarm. `leave` says how many slices it has kept whose manifest is lost.

Such a slice with no other copy is kept by `leave` even after `discard`, as is the last copy of any retired version. It may be another swarm's, whose operator has discarded nothing. Its week still begins again at each start, so it may take `--force`.

**Cost.** `Challenge` gains a field, which earlier builds ignore. So that they accept its length, a donor asks about 16 slices at a time, and not 32.

**Test.** `TestALeaverKeepsOnlyLastCopiesWhoeverHasLostARetiredManifest`, `TestALoweredCapTakesTheSpareCopiesOfAVersionWhoseManifestIsLost` and `TestNoWitnessProvesByItsHashWhatWasDonatedToAnotherSwarm`.
