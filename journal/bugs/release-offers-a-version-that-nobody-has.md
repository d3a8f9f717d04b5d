# `release` replaced a working model with one whose file was away

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A staged version's drive was missing after a restart. After `release`, a newcomer's chat failed.

**Cause.** The seed recorded a staged version as announced, and never holds back what it has announced.

**Fix.** Only released versions are recorded.

**Cost.** None. A version of which donors have every slice still goes out without the file.

**Test.** `TestTheReleaseOfAStagedVersionWaitsForItsFile`, and the script `release-offers-a-version-that-nobody-has`.
