# A lowered `disk` takes over a minute if gigabytes, or over a thousand slices, rest on a few holders

**Open.** It loses nothing, and is a cost of [having a witness read all of a slice](1.5-witness-with-rotten-files.md).

**Found by** a review of the promises, which had made an exception of it.

**How it showed.** A donor that is a witness reads 512 slices at once for one network, and then 10 slices or 20 MB a second. So with one other holder, a donor cannot delete more than about 1,100 slices or 2.3 GB in its minute.

**Cause.** Each deletion needs a holder that has just verified its own copy.

**Fix.** For gigabytes none is possible. Only reading tells a sound copy from a rotten one, a disk that reads 200 MB a second needs four minutes for 50 GB, and deleting without that reading lost last copies.
For small slices the limit could be higher on a fast disk. But each answer is also up to 3 kB that does not wait in the upload queue, so the limit is what keeps any member from using up a donor's disk and uplink. It was left alone for donors, and [raised for seeds](../whom-to-trust.md#the-seeds-limit).

**Meanwhile.** Wait, or give `--force`, which takes no witness.

**Test.** `TestAWitnessKeepsUpWithALoweredCap`, which is expected to fail.
