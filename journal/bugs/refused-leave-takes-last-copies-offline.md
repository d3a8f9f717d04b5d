# A `leave` that refused had already removed the donor's service, so the copies that it kept were served to nobody

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After `leave` on a paused donor, and a reboot, a chat failed beside 26 last copies.

**Cause.** The service was uninstalled before anything was checked.

**Fix.** `leave` refuses a paused donor before it stops anything. It removes the service only when the copies have gone, and otherwise starts it again. If the donor was no service, the error says to start it.

**Test.** `TestALeaveThatRefusesLeavesAPausedDonorRunning` and `TestAnInstalledServiceDonatesByItself`.
