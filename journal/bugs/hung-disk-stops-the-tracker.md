# A tracker whose disk hung lost every donor at the next publish

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** 30 s after a model was published, it counted none of four live donors.

**Cause.** It saved the catalogue under a lock, on the session of the peer that had sent it. Each peer that then sent the manifest waited for that lock, and its heartbeats went unheard.

**Fix.** A tracker treats a disk that takes over 5 s as one that has failed. It logs that, and works from memory until the disk answers again.

**Cost.** What was not saved meanwhile is saved only when a peer next sends a catalogue or a manifest. A restart before that fetches it again.

**Test.** `TestADiskThatHangsIsTreatedAsOneThatFails`.
