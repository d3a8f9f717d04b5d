# `leave` kept slices of a withdrawn model, and failed, although another donor had them

**Fixed.**

**Found by** the storm, with seed 270304, as three donors left at once with the seed away.

**How it showed.** One leaver kept seven slices as possible last copies, and a donor that stayed had at least one of them. Nothing was lost.

**Cause.** There were three, and that storm's logs are no longer there to say which it met. A restarted tracker guesses at 16 holders, and the leaver asked one in each round, which took longer than its patience. A tracker that remembered any holder named no other donor, although one may have been away at the withdrawal. And the leaver asked for a slice by only one of the versions that have it.

**Fix.** The tracker always fills its list with guesses. After a round that has freed nothing, the leaver asks every possible holder at once, by each version. That also passes over a seed that has just died. A donor does not count questions about slices that it lacks against the asker's limit.

**Cost.** In such a round several witnesses may read the same slice. Among hundreds of donors the guesses can still miss, and the slice is then kept.

**Test.** `TestOneRoundOfLeavingFindsAnyHolderOfAWithdrawnModel`, `TestADonorThatWasAwayAtAWithdrawalCanBeNamedAsAWitness` and `TestQuestionsAboutSlicesThatADonorLacksUseUpNoReadings`.
