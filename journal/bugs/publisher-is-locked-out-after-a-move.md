# After a move, a publisher was told "no tracker answers"

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** `status` worked on her machine, and `publish` did not.

**Cause.** She asked only the trackers in her first invite.

**Fix.** She asks those that her nodes know. That alone left her refused during the new tracker's first 25 s, so the seed now waits for it.

**Cost.** A request may wait 40 s.

**Test.** `TestAPublisherAsksTheTrackersThatHerMachineKnows`, and the script `publisher-is-locked-out-after-a-move`.
