# Donors that are forced to shrink at about the same time lose slices that would have fitted

**Open.** No fix has been tried.

**Found by** an outside test of deletions.

**How it showed.** With the seed dead, four enrolled donors each had a whole model of 401 slices. All ran `config disk --force` at once, to keep a third of it.
In two runs, 21 and 29 slices ended on no disk, while over 70 kept three copies. Forced one after another, they lost none.
82c33128 lost 71 in one run, and b264c072 lost 2, so the later changes to `--force` seem to have made this worse again.
Two donors that were forced four seconds apart lost 15 to 26 of 802 slices in each of four runs, with no warning.

**Cause,** from reading. Each donor chooses by inventories that the others' deletions have outdated, and a donor that is being forced is no anchor for the rest.

**What to try.** A forced donor could announce its deletions and look again before each batch, and wait while one of higher rank is being forced.

**Test.** The script of this name, which is expected to fail.
