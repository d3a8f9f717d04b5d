# The storm's checker compared counts of copies only as histograms, and demanded three only of the first tracker

**Fixed.**

**Found by** an outside review of the tests.

**How it showed.** It was reasoned: a copy too many of one slice could hide behind a copy too few of another.

**Cause.** The checker did not know the slices' numbers, and excused every other tracker in case it had unmasked more liars.

**Fix.** It reads the numbers from the manifest, and checks each slice's count against the disks, up to three. Counts above three are still compared as histograms, since `status` names only the slices at risk. Another tracker is excused only if it does have more suspects than the first.

**Test.** `TestShortStorm`, and the case "a count of the wrong slice" of the judge's test.
