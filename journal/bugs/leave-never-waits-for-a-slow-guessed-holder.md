# `leave` never waited for a slow holder that the tracker could only guess at

**Fixed.**

**Found by** reading, after `TestOneRoundOfLeavingFindsAnyHolderOfAWithdrawnModel` had failed in 4 of 180 runs on a starved core at 9e2a28bc.

**How it showed.** In a test, a leaver kept a withdrawn slice that another donor took 9 s to prove.

**Cause.** A witness has 8 s for a slice, and 25 s once it has failed. `canvass` forgot its failures after each round.

**Fix.** It remembers them.

**Tried.** We could not get the older test's failure again, in 390 runs at 82c33128 and 180 at 9e2a28bc on starved cores, of which 18 timed out earlier instead, or in 620 with the process stopped at random. A late check of the disk, and the donor's own round racing the test's, were ruled out by forcing them. The 8 s is the only cause that is left. That test runs a single round, so this fix would not have saved it.

**Cost.** A guessed holder that hangs holds each later round up for 25 s.

**Test.** `TestALeaverWaitsLongerForAGuessedHolderThatWasSlow`.
