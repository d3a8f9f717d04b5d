# A second seed that starts while the first is down unlists the first

**Open.**

**Found by** an outside test of the last fixes.

**How it shows.** A second seed is made from a copy of the first's data folder, without its key, and starts while the first is down. The first is unlisted, as at 82c33128. Its key is now banned too.

**Cause.** Such a start looks just like a restore at a new address. The two are told apart by whether the first seed answers.

**What was tried.** Taking every other address for a second seed fixed this, but [left a lost seed's key trusted](restored-seed-at-a-new-address-leaves-its-old-key-listed.md), which is worse. The operator probably has to say which is meant.

**Test.** The script `followups/second-seed-ends-a-first-that-is-down`.
