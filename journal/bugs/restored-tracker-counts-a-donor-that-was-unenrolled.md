# A restored tracker counted a donor that it knew the swarm had unenrolled

**Fixed.**

**Found by** reading, in an outside test of forked catalogues.

**How it showed.** The swarm ran `enrol --remove` after the backup. The restored tracker heard of that catalogue as a rival, and still counted the donor's copies toward the three until `catch-up`.

**Cause.** A rival decided only who was admitted, and which versions were handed out.

**Fix.** A tracker counts no key that a rival has unenrolled since the fork. The donor stays in the swarm.

**Cost.** A stale folder's removal has that donor's copies made again elsewhere. A tracker that lacks the catalogue at the fork cannot see the removal, and counts the donor until `catch-up`.

**Test.** `TestATrackerCountsNoDonorThatARivalHasUnenrolled`.
