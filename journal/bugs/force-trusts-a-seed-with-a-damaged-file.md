# `--force` deleted a listed model's last copies because the seed proved another of its slices

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** Seven or eight of the ten slices that were damaged at the seed went.

**Cause.** [The earlier fix](force-takes-one-slice-for-a-version.md) asked for each slice only of retired and web models.

**Fix.** Listed ones are proved too, while there is time. After one refusal, a version's unproved slices go behind other versions'.

**Cost.** What there is no time to prove still goes unproved, as `--force` must.

**Test.** `TestAForcedCapKeepsAListedSliceThatHasRottedAtTheSeed`, and the script of this name.
