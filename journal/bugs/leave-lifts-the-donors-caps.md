# `leave` handed over with none of the caps that the donor had

**Fixed.**

**Found by** an outside test of a volunteer's stored data and caps.

**How it showed.** A donor ran with `--max-upload 1Mbit` and `--monthly-cap 32MB`. A bare `leave` sent 19 MB within 15 s, and the month's total reached 44 MB.

**Cause.** `leave` stops the donor and starts one of its own, which had only that command's settings and the saved ones.

**Fix.** It takes over the caps, the quiet hours, the address and the other settings of the network from the running donor, or else from an installed service's flags and files. Its own flags and variables come first. It also refuses to stop a paused donor that has only imports.

**Cost.** None. The flags of a donor that was started by hand, and has already stopped, are known to nobody; `kestrel config` saves a cap for every command.

**Test.** `TestLeaveKeepsToTheLimitsOfTheDonorThatItStops`, `TestAServicesLimitsComeFromItsFlagsAndThenItsFiles`, and the script of this name.
