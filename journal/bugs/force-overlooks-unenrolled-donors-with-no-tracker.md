# With no tracker, `config disk --force` deletes last copies before slices that unenrolled donors have

**Open.** No fix has been tried.

**Found by** an outside test of the fixes to `--force`.

**How it showed.** With the seed and the tracker silent, an enrolled donor deleted 27 to 33 of its 110 last copies, with a warning, and kept slices that two unenrolled donors had.

**Cause,** from reading. Only a tracker is asked about unenrolled donors. Their copies of a retired version are overlooked even when it answers.

**What to try.** Ask the unenrolled donors that the node remembers, and treat their word as a report.

**Test.** The script of this name, which is expected to fail.
