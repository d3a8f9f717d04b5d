# `--force` deleted last copies, and kept slices that a donor with a little rot had too

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** Ten of a donor's 101 files had rotted, so it failed an audit. Another donor was then forced, and about 40 slices ended on no disk.

**Cause.** A tracker named no suspect as a keeper, so nobody asked it what it had.

**Fix.** A short list of keepers is filled with suspects and leavers, which are not said to have the slice. Their word ranks below that of a donor that counts, and [`--force` needs a proof of each slice](../forced-caps.md).

**Cost.** One more question to each suspect.

**Test.** `TestASuspectIsNamedAsAKeeperThatOnlyMayHaveASlice`.
