# A chat failed when the path from its only holder had just become much slower

**Fixed.**

**Found by** an outside test of the fix for [very slow holders](very-slow-holders-deliver-nothing.md).

**How it showed.** A chatter had used a donor on a fast link, and that donor's uplink dropped to 100 kbit/s, with a queue of 7 kB. The next turn failed after a minute with `no reachable holder`, although three chunks' worth of bytes had left the donor.
It also failed at 500 kbit/s, and when the chatter's own downlink dropped to 1.5 Mbit/s.

**Cause.** A trace of the packets showed it. The donor still believed in its old rate, and sent 4.7 MB before it heard that nearly all was lost. QUIC repeats lost packets in turn, and one that is lost again goes to the back.
So the chatter could read nothing until all of those bytes had crossed the slow path, which would have taken six minutes. The governor's probes were not to blame.

**Fix.** A sender closes a connection that has over 256 KiB to repeat, if that would take over 10 s at the rate of the last 4 s. The chatter then asks again on a new connection.
For a minute, new connections to that peer start at the governor's lowest rate, so that they do not flood the path again. In 90 s the chat now gets 3 chunks at 100 kbit/s, and 50 at 1.5 Mbit/s.

**Cost.** The holder must be upgraded. Such a drop costs about 8 s, and the bytes that had arrived of unfinished chunks.

**Test.** `TestAConnectionIsJammedOnlyIfWhatItLostWouldTakeLongToRepeat` and `TestAJammedConnectionIsClosedAndTheNextStartsSlowly`.
