# A stranger without the link could use up the monthly cap of a `share` by asking for a long path

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** A stranger asked for a path of 6,000 bytes, and then posted junk. 40 such connections put 43 MB on a cap of 20 MB.

**Cause.** [An earlier fix](junk-uses-a-hosts-monthly-cap.md) took any write of 4 KiB for a download, and so counted the connection. A redirect repeats the path.

**Fix.** The page's handler has the connection counted, once it has checked the link.

**Test.** `TestStrangersTrafficIsNotCountedAtATracker`.
