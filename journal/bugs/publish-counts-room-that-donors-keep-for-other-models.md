# `publish` gave no warning when all the free room was on donors that left the new model out

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** Three donors gave 200 MB each with `--only small`. A model was published under another name with no warning, and got no copy.

**Cause.** A donor reports only the listed models that it leaves out, so the status counted its room as anybody's.

**Fix.** A donor with `--only` also reports `wire.LaterModels`. The status gives those donors' room apart, and it does not count for a new name.

**Cost.** Two fields in the status. `publish` warns needlessly if the donors have named the model in advance. The estimate for a new version of a listed model still counts every donor.

**Test.** `TestTheRoomOfDonorsThatNameTheirModelsIsNoneForANewOne`.
