# A donor's rotten or deleted copy counts until it is read

**Inherent.** It is fixed for files that are deleted, truncated or overwritten.

**Found by** the measurements of [cheap audits](../cheap-audits.md).

**How it showed.** A few bad files in a large store are seldom sampled by an audit, so they counted until the weekly reading.

**Cause.** Nothing looked at a file between readings.

**Fix.** Every 20 s a donor looks at each file's name and time, and verifies those that have gone or been written to. And no copy is now [deleted on the strength of a rotten one](1.5-witness-with-rotten-files.md).

Rot that leaves a file's time alone can be found only by reading. A donor that has not read a byte since it changed acts just as it would if it had not changed. So finding rot within five minutes means reading everything every five minutes, which for 50 GB is 170 MB/s for ever, and that part cannot be fixed. Rot that is widespread fails an audit within minutes. A donor reads a slice as soon as that loses a copy elsewhere, and everything once a week.

**Meanwhile.** Keep the model's own file. To have a donor read all its slices now, restart it.

**Cost.** One `stat` for each slice, every 20 s.

**Test.** `TestFilesThatVanishOrAreOverwrittenAreNoticedWithoutBeingAskedFor`. `TestSilentRotStopsCountingWithinMinutes` shows the rest, and is expected to fail.
