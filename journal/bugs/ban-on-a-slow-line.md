# A ban still took ten seconds now and then, behind manifests on a slow line

**Fixed.**

**Found by** a run of the script for [the first fix](ban-waits-behind-a-manifest.md).

**How it showed.** A host on a line of 2 Mbit/s was sending a manifest to 15 donors, and the last had a ban after 10.3 s. That looked like a regression, but was none: 82c33128 took 5.1 to 11.9 s in nine runs, and the code had not changed.

**Cause.** The first donors to ask had the line to themselves, and their windows doubled until the first loss, to several times what the line's queue held. Then the crowd came. Such a session had 80 kB or more written, with dozens of gaps, and a session fills one gap in each round trip. The ban waited behind all of that.
A whole part of 32 KiB was also written to a window of one packet. And a window went back to 16 KiB whenever one acknowledgement emptied the queue, as if the session had been idle.

**Fix.** Slow start ends once the round trip has grown by 25 ms, as in HyStart. It has a threshold after a timeout, and one acknowledgement at most doubles a window. A part is a quarter of the window, and a writer that had to wait does not count as idle. The script now takes 1.6 to 3.5 s.

**What was tried.** These are the seconds in virtual time, as the median and the worst of 20 crowds.

| | median | worst |
|---|--:|--:|
| before | 8.0 | 11.2 |
| small parts, and no false idleness | 6.5 | 9.4 |
| those, a threshold, and no second cut for a segment that may be on its way | 4.2 | 7.1 |
| those, and sending everything again after a burst of losses | 4.6 | 7.1 |
| an early end of slow start, and small parts | 3.2 | 5.4 |
| an early end, and no false idleness | 4.4 | 7.0 |
| an early end, small parts, and no false idleness | 1.5 | 5.1 |
| **the fix** | 2.0 | 3.4 |

The last row but one still took 12.6 s once in twelve real runs. Our first model began all the transfers together, and so hid the cause. A threshold of under six segments failed the test of a path that loses a quarter of its packets.

**Cost.** Where round trips vary by over 25 ms, a window grows by an eighth in each, so a large manifest can take about three times as many. A clean path takes as many as before. No format has changed.

**Test.** `TestLittleBulkDataIsQueuedAheadOfAnUrgentByteOnACrowdedLine`, and the script of this name.
