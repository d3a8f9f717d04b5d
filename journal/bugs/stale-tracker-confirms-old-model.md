# A tracker that was cut off from the operator had a replaced model answer as the newest

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With two trackers, the one with the old catalogue answered 0.3 s sooner. The old weights then replied, with no notice.

**Cause.** A chat went on as soon as any one tracker had confirmed its catalogue.

**Fix.** Once one has spoken, a chat waits up to a second for the others. It does not wait for one that has failed, or that has let such a wait pass in the last minute. And a tracker that has lost its seeds and all its donors confirms nothing, so a chat that can reach no other says that its version is unconfirmed.

**Cost.** While one of several trackers is silent, each new command takes a second longer.

**Test.** `TestTheFirstTrackerToAnswerDoesNotSettleTheCatalogue`, `TestATrackerThatHasLostItsSeedAndDonorsConfirmsNothing`.
