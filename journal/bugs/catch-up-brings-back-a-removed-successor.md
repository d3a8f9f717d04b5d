# `catch-up` appointed a successor again whom a backup had removed

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** That machine's takeover then succeeded. So it did after `rotate-key --stolen`.

**Cause.** Neither the backup nor [its removal](removing-a-successor-from-an-older-backup-does-nothing.md) named anybody, so the swarm's appointment passed for the only change.

**Fix.** The later era decides the successor, and a removal since the fork ends any appointment of the other side's.

**Cost.** None.

**Test.** `TestARemovalInABackupOutlastsAJoinAndATheft`, and the script `catch-up-brings-back-a-removed-successor`.
