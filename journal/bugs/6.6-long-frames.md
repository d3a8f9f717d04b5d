# A connection to a tracker could hold an unfinished message of 16 MiB

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** Sixteen connections that each sent half of a long message made the tracker grow by 400 MB.

**Cause.** The tracker's reader had the limit of a manifest for every kind of message.

**Fix.** The limit is set by kind, from the frame's header. Only a report (4 MiB), a catalogue (1 MiB) and a manifest that the tracker has asked this peer for may exceed 64 KiB. A network may send one such frame at a time, and a manifest that was not asked for is discarded as it comes. The catalogue's seeds are exempt.

**Cost.** Donors of one network that each hold over 60,000 slices send their first reports one after another.

**Test.** `TestALongFrameOfAShortKindIsRefusedAtItsHeader`.
