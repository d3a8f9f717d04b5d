# Lowering `disk` deleted the last sound copies of slices that had rotted on the witness

**Fixed.**

**Found by** a review, and then shown by two outside tests.

**How it showed.** With 4 of the witness's 410 files rotten, those four slices were lost.

**Cause.** A witness proved one kilobyte of each of 16 slices, and the rest went on a tracker's word.

**Fix.** By [the rule for witnesses](../../internal/peer/donor/witness.go), the witness reads and verifies all of every slice that is to be deleted.

**Cost.** Each deletion costs each witness one read of the slice. A holder reads 10 slices or 20 MB a second for one network, after a first 512 slices or 1 GB. So shedding 50 GB on the word of a single holder takes about 40 minutes, where it took seconds. With many holders, 16 read at once.

**Test.** `TestADonorKeepsEachSliceThatItsWitnessCannotVerifyAndKeep`.
