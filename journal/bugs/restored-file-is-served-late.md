# A seed served a large file that was put back only as fast as it could read it again

**Fixed.**

**Found by** a review of the code, and then shown by a test.

**How it showed.** With a slow disk, one slice of nine was offered again after the promised minute.

**Cause.** The seed verified the damaged slices one after another, and offered each only then.

**Fix.** Once one damaged slice is intact again, the model's others are offered at once, since every read is verified anyway. They count as damaged at `/healthz` until each has been read, and one that fails is withdrawn again.

**Cost.** While a file is only partly back, a peer may be refused a slice that the seed has just offered.

**Test.** `TestOriginServesARestoredFileBeforeItHasReadAllOfIt`, `TestOriginWithdrawsAgainWhatAPartlyRestoredFileLacks`.
