# A donor that has lost both copies of a retired version's manifest keeps those slices when it leaves

**Open.** It loses nothing.

**Found by** the project's long storm, which spoils a third of a donor's files at once, and by an outside test of `leave`.

**How it showed.** `leave` kept the slices and said that no other copy could be found, although another donor had them, and even after `discard`. The long storm still fails when it happens to a donor that leaves. In a run of seed 270307 that logged every question to a witness, the leaver reached every donor, and never asked about the three slices that it kept needlessly.

**Cause.** Nobody serves a retired manifest, and without one the donor cannot name a slice to a witness. Its week for such a slice begins again at each start.

**Fix.** There is none yet. A slice that no manifest has may also be another swarm's last copy, so `leave` does not delete it unasked.

**Meanwhile.** Run `kestrel leave`, and then `kestrel leave --force` for what is left, unless it says that it has kept last copies that you want to save.

**Test.** `TestADonorThatHasLostARetiredManifestCanLeaveAfterADiscard`, which is expected to fail.
