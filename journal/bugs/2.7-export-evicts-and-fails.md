# `export` ignored the headroom, evicted every other model, and then failed

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** The export ended with `no room on this disk`, and a pulled model was gone.

**Cause.** The check compared the file with all free space, and the store then evicted to keep the headroom that the file was taking.

**Fix.** On the store's disk, an export needs room for its files, the headroom and two slices before it starts. If what it fetches does not fit in the spare room, it deletes each slice once it has written it. In a full cache it evicts about eight slices of other models.

**Cost.** An export through a full cache has only eight slices on their way at once.

**Test.** `TestAnExportLeavesTheHeadroomFree`, `TestAnExportEvictsLittleOfAnotherModel`.
