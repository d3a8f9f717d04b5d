# A second seed that started while the first was down unlisted the first

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** A second seed was made from a copy of the first's data folder, without its key, and started while the first was down. The first was unlisted, and its key banned. A copy that had `last-seed` too did that even while the first was up.

**Cause.** Such a start looks just like a restore at a new address. The two were told apart only by whether the first seed answered.

**Fix.** The tracker's key in the copy tells them apart. If that tracker runs from this folder, the server has moved here. If it answers from elsewhere, this is a second seed, and the log names the command that removes the first. While it is down, the seed runs but signs nothing, and looks again every five seconds.

An outside test found two slips in this. A second tracker's word made the seed exit instead of waiting. And any listener at the old address kept a deleted key trusted, even in the folder where that seed and its tracker had always run.

Taking every other address for a second seed had been tried, and [left a lost seed's key trusted](restored-seed-at-a-new-address-leaves-its-old-key-listed.md). A flag that says which is meant would have broken the documented steps for one of the two.

**Cost.** Such a seed is not listed until that tracker is up. A seed that alone is restored on another machine, with a new key and address, leaves its old key listed until `seeds --remove`.

**Test.** `TestASecondSeedLeavesAFirstThatIsDownListed`, `TestASeedThatIsRestoredElsewhereWithoutItsKeyReplacesItsOldID`, `TestASeedThatHasRunBesideThisTrackerEndsItsOldKeyWhoeverHasItsAddress`, `TestASeedThatMayBeASecondWaitsEvenIfItHasHeardFromTheSwarm`, and the script `followups/second-seed-ends-a-first-that-is-down`.
