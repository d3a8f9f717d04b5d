# A spare manifest that rotted while its donor ran was not mended, so a second fault lost a retired version's manifest

**Fixed.**

**Found by** an outside test of [the fix for damaged spare files](damaged-spare-is-never-mended.md).

**How it showed.** The spare rotted under a running donor, and the manifest after the withdrawal. The donor was then no witness, and another donor's `leave` kept its slices.

**Cause.** A node verified a spare only once, at its first save after a start. A restart with no later change of the catalogue saved nothing.

**Fix.** Every node checks both files of a manifest when its version is retired. A donor also checks all of its manifests and its catalogue at each start and every hour. If it loses a manifest all the same, [it is still a witness](lost-retired-manifest-stops-leave.md).

**Cost.** A donor reads those files once an hour.

**Test.** `TestAManifestsFilesAreRewrittenAtItsWithdrawalIfTheyHaveRotted` and `TestADonorRewritesARetiredManifestsRottenFilesAtItsStart`.
