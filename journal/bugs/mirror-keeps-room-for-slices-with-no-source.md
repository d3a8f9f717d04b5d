# A nearly empty mirror took no repair while its own model had no source

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** After 120 s, 101 of 110 slices still had two copies, while the mirror used 0.5 of its 22 MB.

**Cause.** A mirror hid from the trackers the room for all that it lacked, whether or not anybody could send that.

**Fix.** It looks up 32 of its missing slices every 2 s. The share of its room that has no source is offered as a retired model's room is, so only a promised copy with nowhere else to go gets it.

**Tried.** Offering it as plain free room was rejected on paper. Spare copies would take half of a mirror's disk during any restart of the seed.

**Cost.** When the source returns, the mirror may lack the room that those copies took, and its log then asks for more disk.

**Test.** `TestAMirrorOffersRepairsTheRoomThatItCannotFill`, and the script of this name.
