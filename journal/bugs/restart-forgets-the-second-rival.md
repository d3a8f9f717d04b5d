# A restart forgot the second rival

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** A restored server refused a model that its second rival had withdrawn. Once that donor had left and `host` had been restarted, it handed the model out.

**Cause.** Only the highest rival was saved, on the wrong assumption that peers would offer the others again.

**Fix.** Each rival has a file of its own, which the operator's commands read too. A rival never changes files, so a crash while one is saved loses no other.

**Cost.** A node may store eight rivals. 82c33128 reads only `rival.json`.

**Test.** `TestEveryRivalSurvivesARestart`, and the script `restart-forgets-the-second-rival`.
