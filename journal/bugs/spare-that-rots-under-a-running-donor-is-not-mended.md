# A spare manifest that rots while its donor runs is not mended, so a second fault loses a retired version's manifest

**Open.** It loses no slice.

**Found by** an outside test of [the fix for damaged spare files](damaged-spare-is-never-mended.md).

**How it showed.** The spare rotted under a running donor, and the manifest after the withdrawal. The donor was then no witness, and another donor's `leave` kept its slices.

**Cause.** A node verifies a spare only once, at its first save after a start. A restart with no later change of the catalogue saves nothing.

**Fix.** There is none yet, and none has been tried. Verifying the spare at each start and at the withdrawal should do.

**Meanwhile.** Run `kestrel leave` again after the model's week, or give `--force` if the operator does not want that model back.

**Test.** The script of this name, which is expected to fail.
