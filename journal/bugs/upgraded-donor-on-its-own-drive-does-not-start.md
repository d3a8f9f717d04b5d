# An upgraded donor whose `disk` exceeded its own drive did not start

**Fixed.** It was caused by [measuring the slices' drive](disk-cap-is-refused-on-a-linked-drive.md).

**Found by** an outside test of what worked in 82c33128.

**How it showed.** A donor offered 64 GB, with its slices on a drive of 62 GB. After the upgrade it exited at each start, so its copies were out of reach.

**Cause.** The size had been checked against the data folder's disk, and was now checked against the smaller drive.

**Fix.** A size is refused only if it is more than each of the two disks. Otherwise the donor says how much it has room for, and keeps no more.

**Rejected on paper.** Excusing a donor that has copies. One that had none yet would still have stopped.

**Cost.** A size between the two gets a note, and no error.

**Test.** `TestADonorStartsAlthoughItOffersMoreThanItsOwnDriveHas`.
