# Donors that a thief had enrolled stayed trusted after `rotate-key --stolen`

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** His three invites got into a closed swarm, and counted.

**Cause.** The batch's key lay beside the signing key for ever, and its invites need no catalogue.

**Fix.** Each list gets a batch whose key is thrown away. One is kept only beyond 2,944 entries, so that single enrolments still have no limit. `--stolen` ends a kept one, and lists its known invites singly. Doing only that fails for 5,000 of them.

**Cost.** One entry for each `enrol` command. Invites of a kept batch for which there is no room lose their enrolment at a theft.

**Test.** `TestTheAnswerToATheftEndsTheThiefsEnrolments`, and the script `stolen-keeps-a-thiefs-batch-invites`.
