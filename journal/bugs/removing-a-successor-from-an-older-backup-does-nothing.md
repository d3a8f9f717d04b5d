# `successor --remove` ended nothing in a backup from before the appointment

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** It succeeded, and members stayed with the successor.

**Cause.** A folder that named nobody signed nothing.

**Fix.** A removal is always signed, two eras on, or beyond any takeover that the server has heard of. An outside test of that fix found that a later join brought the successor back, since neither the backup nor the removal names one. A removal now stands in every join.

**Cost.** A backup that lacks two appointments must first hear of the takeover.

**Test.** `TestABackupFromBeforeAnAppointmentCanEndIt`, and the script `removing-a-successor-from-an-older-backup-does-nothing`.
