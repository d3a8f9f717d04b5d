# `import --copy` failed for want of the header of a version that only shared the file's weights

**Fixed.**

**Found by** an outside test of [the fix for a version that was left in the file](copy-leaves-an-imported-version-in-the-file.md).

**How it showed.** A user who also donates had imported a model in place. The operator fixed its header, and later published other weights. The copy failed, and took nothing of the first version, whose very file it was.

**Cause.** That fix tried each retired version that shared a slice with the file, the newest first, even one that the machine had never been able to run.

**Fix.** The versions whose header the file has go first. Another counts only if its header is on this machine.
In that order, a version that the file has only in part could make the next evict one that was whole, so whole ones are now kept until the command ends. The outside test `copy-fuzz` showed that.

**Test.** `TestCopyingNeedsNoOtherVersionThatOnlySharesTheWeights`
