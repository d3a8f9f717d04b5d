# A failed `import --copy` of a new version exited 0, and reported the old version

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** Nothing had been copied, so deleting the file would have lost it.

**Cause.** Since retired versions can be imported, any match with one hid the listed version's error.

**Fix.** That error is returned unless the file has all of a retired version, or nothing of the listed one.

**Test.** `TestACopyOfTheListedVersionThatFailsDoesNotPassForAnOlderOne`.
