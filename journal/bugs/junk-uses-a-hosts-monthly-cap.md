# Junk sent to a tracker used up its host's monthly cap

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** A stranger who had no session sent packets or small web requests to a tracker. They counted against the host's monthly cap: 70 MB of junk paused a swarm whose cap was 50 MB.

**Cause.** The meter counted every byte at the tracker's port, before the sender had been let in.

**Fix.** A datagram session counts once it is admitted. A web connection counts once [it has shown the link](long-redirect-spends-monthly-cap.md).

**Cost.** The meter leaves out strangers' bytes, which the host's provider may still count.

**Test.** `TestStrangersTrafficIsNotCountedAtATracker`.
