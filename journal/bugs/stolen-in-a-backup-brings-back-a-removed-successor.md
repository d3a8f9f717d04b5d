# `rotate-key --stolen` in a backup appointed a removed successor again

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** That machine's takeover then succeeded.

**Cause.** Each copy's charter was merged against the backup, so the thief's brought the appointment in, and the later one seemed to remove nothing.

**Fix.** A charter is merged against the earlier copy from which it descends, and the latest era decides the successor.

**Cost.** None.

**Test.** `TestTheAnswerToATheftAppointsNoRemovedSuccessor`, and the script `stolen-in-a-backup-brings-back-a-removed-successor`.
