# A donor deleted another donor's slices, if their drive was mounted after its start

**Fixed.**

**Found by** reading the code, and then shown by the test below.

**How it showed.** The drive of a stopped donor took the place of a running donor's folder. A lower cap then deleted all 66 slices on it.

**Cause.** Whose folder it is was checked only at the start.

**Fix.** Before each deletion, and every second, a donor looks whether its folder has become another one, and if so checks whose that is. In another donor's it deletes nothing, takes no copies and is no witness. It says why, and goes on by itself once its own folder is back.

**Cost.** One `stat` for each deletion.

**Test.** `TestADonorDeletesNothingFromAnotherDonorsDriveThatComesAfterItsStart`.
