# Root's `donate` overwrote any file to which the data folder's owner had made a link

**Fixed.**

**Found by** an outside test of [the fix for two donors in one folder](stopped-donors-folder-is-emptied-by-another-donor.md), which had caused it.

**How it showed.** The owner made `.donated` a link to a file of root's, and root's `donate` wrote the donor's path into that file.

**Cause.** The mark was written in place.

**Fix.** It is replaced by a rename, as the folder's other files are.

**Test.** `TestADonorsMarkIsNotWrittenThroughALink`
