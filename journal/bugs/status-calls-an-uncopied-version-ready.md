# `status` called a version ready to announce that no donor had

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A model was replaced while the seed was down. `status` showed the three copies of the earlier version under the same name.

**Cause.** It printed the tracker's rows, and never compared the tracker's catalogue with the operator's folder.

**Fix.** A version that the folder has published since the tracker's catalogue is shown with no copies, and a note says why.

**Cost.** If the folder no longer has the catalogue that the tracker has, every model is shown so until the tracker hears from the seed.

**Test.** `TestStatusCountsNoCopiesOfAVersionThatTheTrackerHasNotHeardOf`.
