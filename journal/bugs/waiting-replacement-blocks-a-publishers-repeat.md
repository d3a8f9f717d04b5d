# While a replacement waited, a publisher's repeated `publish` hung for a minute

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** It failed, and released nothing.

**Cause.** She waited for the folder's version, which is one above what trackers get meanwhile.

**Fix.** She waits for the effect too.

**Cost.** None.

**Test.** Only the outside script shows it: `waiting-replacement-blocks-a-publishers-repeat`.
