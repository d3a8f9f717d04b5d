# Bookings, retired room and repair

## What held
- Ten drawn swarms with two trackers, a large donor, a replacement and one or two deaths, with and without enrolment, three with donors of 82c33128. Repairs took 6 to 12 s, no deletion left a new slice under three copies, and no copy was moving 15 s later.
- No retired last copy was deleted with the seed frozen, the old file gone, or a web server sending wrong bytes. Fruitless orders for that room did not slow the repair.
- A fixed web server was noticed in 15 s (5a54d35f: not in 40 s), and a paused donor sent it no probe.
- A returned seed ended a withholding in 3 to 9 s, although it lacked four of five retired versions.
- Last copies that were booked on slow donors had a second copy after 15 to 20 s, against 12 to 15 s on the earlier builds.
- Two trackers and slow holders made 0 to 5 needless copies in repairs of 12 to 20 slices, much as the earlier builds did (0 to 4).
- A new version beside a replaced one and a slow donor spread as on the earlier builds.
- Behind a silent first tracker, a repair took 23 s with ample room, and 20 s with everyone enrolled.
- A chat failed after 62 to 75 s with mute or dead holders behind NAT, and succeeded in 63 s over throttled UDP.

## Leads
- One roomy donor with a slow downlink holds up a new version's third copies, although retired room is on offer: under 300 of 1,602 in a minute, on all three builds. Four or five slices had no copy at all for that minute, on this build and 82c33128.
- A web server that sends a retired version wrong for good costs each withholding donor up to 1.4 GB a day for each version.
- Two roomy donors that are told to evict one slice at once were not tried.
- D6 does not say that a retired model's room no longer counts for spare copies.
