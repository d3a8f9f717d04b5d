# A damaged slice in one model made the seed give up another model's sound file

**Fixed.**

**Found by** a reading of the code, while fixing [the hung drive](hung-drive-freezes-the-seed.md).

**How it showed.** The second model's file had been replaced by a wrong one, and the seed was still serving the right one, which it had open. Half a minute after the first model's damage, it served neither.

**Cause.** Before it checked the damaged slices again, the seed reopened the files of every model, and verified only those slices.

**Fix.** It reopens only the files of the damaged models.

**Test.** `TestOriginKeepsASoundFileOpenWhileAnotherModelIsDamaged`.
