# Remove deleted a kept version that the page had never shown

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** After a replacement the page said "0 B", and later "3 MB", while Remove also deleted 26 MB of the earlier version.

**Cause.** The page knew only the listed version, and `Remove` takes all of a name.

**Fix.** The page shows what is here of other versions, and asks the node afresh for the versions that its question names. A download that a replacement ends still gets no notice.

**Test.** `TestRemoveNamesEveryVersionThatItDeletes`.
