# A passing read error deleted a slice's file

**Fixed.**

**Found by** an outside reading of the donor's code.

**How it showed.** An existing test showed that `EIO` deleted the file. The first such error starts a check of the whole disk, so a disk that reset could lose every copy.

**Cause.** `EIO` and `EBADMSG` counted as proof of damage.

**Fix.** A finished file is deleted only if it was read, and was wrong or too short. Otherwise the slice stops counting, and its file stays.

**Cost.** Such a file is outside the cap until it can be read, or is fetched again.

**Test.** `TestAFileThatCannotBeReadIsGivenUp`.
