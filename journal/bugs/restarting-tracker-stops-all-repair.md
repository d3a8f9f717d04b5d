# A tracker that restarted every 20 s stopped all repair, where a dead one did not

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** After 260 s none of 51 lost copies had been made. With the tracker dead, all were after 157 s.

**Cause.** A tracker orders nothing for its first 25 s, but each contact with it ended the roll call, which began its 150 s anew.

**Fix.** The roll call ends only when a tracker leads. It also begins after 40 s with one that only answers.

**Cost.** Donors visit each other during a long catch-up. They copy nothing for 150 s.

**Test.** `TestATrackerThatOnlyAnswersEndsNoRollCall`.
