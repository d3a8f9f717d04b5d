# One file whose reading timed out kept all of a donor's sound files from counting

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** After 45 s none of the other 101 files counted.

**Cause.** The check at the start put a whole batch back if one of its files was inconclusive.

**Fix.** It checks the files of such a batch one by one, and puts back only those that fail again.

**Cost.** That batch is read twice.

**Test.** `TestOneUnreadableFileKeepsNoOtherFromCounting`.
