# A chatter deleted the copies of a stopped donor whose folder it shared

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A donor's `slices`, and those of a chatter in another data folder, were links to one folder. While the donor was stopped, `rm` deleted every donated copy.

**Cause.** [The lock on the folder](shared-slices-folder-loses-last-copies.md) holds only while a node runs.

**Fix.** A donor marks its folder with an empty file, and a chatter refuses a marked folder. `leave` removes the mark.

**Cost.** Whoever moves a donor's folder to a chatter must delete the mark, as the error says. Two donors that take turns in one folder have [a page of their own](stopped-donors-folder-is-emptied-by-another-donor.md).

**Test.** `TestAChatterSparesTheFolderOfADonorThatIsStopped`.
