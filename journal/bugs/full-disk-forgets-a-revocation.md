# A donor that heard of a revocation on a full disk forgot it at a restart

**Fixed.**

**Found by** an outside test under ordinary faults.

**How it showed.** Room returned, and the donor was restarted 12 s later, with the server down. It then served the revoked member on its LAN.

**Cause.** A failed save was tried again only with the next catalogue, or after a minute, and not at exit.

**Fix.** Every node tries again every three seconds, and once more when it stops. The same test saw power cuts lose the mark of a theft, and the newest file of the operator's history, so those are now synced too.

**Cost.** A node that stops while its disk is still full has the earlier catalogue until it next hears from the swarm.

**Test.** `TestACatalogueThatCouldNotBeSavedIsSavedOnceTheDiskWorks`, and the script `full-disk-forgets-a-revocation`.
