# A first tracker that gave no orders kept every new donor on probation

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** One donor of three died and a new one joined. After 120 s it had no slice, beside an honest second tracker.

**Cause.** Only the tracker that a donor followed gave it a trial, and the others ordered repairs only from established donors.

**Fix.** While slices lack copies, any tracker gives one of them as a trial to a new donor that has been left waiting for 20 s.

**Cost.** A repair onto such a donor waits 20 s twice, and took 58 s in the outside test.

**Test.** `TestATrackerThatIsNotFollowedGivesANeglectedNewDonorItsTrial`.
