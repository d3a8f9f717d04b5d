# One passing misread deleted part of a kept model for good

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** While a drive gave wrong bytes, an offline chat failed, and deleted the header's slice. When the drive read right again, the withdrawn model neither ran nor exported.

**Cause.** A cache deleted any file that read wrong twice, since it could be fetched again. Only a donor set such files aside.

**Fix.** A kept version's file goes into quarantine. It counts again when it verifies, and goes when it is replaced or removed. A cache reads such files again at least once a minute.

**Cost.** The replacement needs one slice of disk beside the damaged file. It may borrow that from the headroom, but on a disk with no free byte it fails.

**Test.** `TestAKeptModelOutlivesAPassingMisread`, `TestADamagedKeptFileIsReplacedWithNoRoomToSpareOrElseRemoved`
