# A model that was imported in place was refused because the cache was small

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** The chat failed with `a disk cap … is too small`.

**Cause.** Imported slices were counted against the cap.

**Fix.** They are left out.

**Test.** `TestAnImportedModelNeedsNoCache`.
