# A donor whose slices were on a larger drive could not be given its cap

**Fixed.**

**Found by** an outside test of a volunteer's stored data and caps.

**How it showed.** With `donor/slices` linked to a large drive, `config disk` refused a size as "more than the whole disk", and the donor stayed above it.

**Cause.** The check measured the data folder's disk.

**Fix.** It measures the disk of `donor/slices`, or of the nearest folder above that exists. While that drive is away, any size is accepted. `donate` and the page use the same check.

**Cost.** None.

**Test.** `TestADonationIsMeasuredOnTheDriveThatHasTheSlices`, and the script of this name.
