# After a passing write error, `pull --all` could succeed with slices missing

**Fixed.**

**Found by** an outside test of faults on real disks.

**How it showed.** Another pull that ended first got the error, and the one that had lost slices exited 0.

**Cause.** The store keeps one error for all who ask it to sync, and the pull trusted that.

**Fix.** A pull looks for its own slices after the sync, fetches those that are gone, and ignores errors about others.

**Test.** `TestPullAndCopyMendWhatIsDamaged`, `TestAPullFetchesAgainWhatVanishesMeanwhile`.
