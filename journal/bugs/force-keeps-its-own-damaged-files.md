# A donor that was forced during its check deleted sound last copies, and kept damaged files

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** A donor restarted on a damaged disk, and was forced before it had read it. It kept about 50 damaged files in place of sound last copies.

**Cause.** The order of deletion took every stored file for sound.

**Fix.** [`--force` needs a proof of each slice](../forced-caps.md). `--delete-last-copies` finishes the check before it deletes anything unproved, so damaged files go first.

**Cost.** Just after a start, that flag may have to read the whole disk.

**Test.** `TestADonorChecksItsOwnFilesBeforeItGivesUpLastCopies`.
