# A repair went on waiting for room after the seed had come back

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** 50 s after the seed's return, 93 of 110 slices still had two copies, and `status` asked for more disk.

**Cause.** After each search that found no anchor, a donor hid its retired room for twice as long. Only a new catalogue ended that early.

**Fix.** The donor remembers who answered the search. While it withholds room it looks one slice up every 2 s, and asks one holder that it has not heard. A seed's answer ends the wait, and so does a trusted donor's proof. A seed whose readers are all taken now says that it is busy, and not that it lacks the slice.

**Tried.** Not doubling the wait while the seed is away was rejected on paper: every full donor would take orders and fail them every 5 s, for days. Each seed may end a wait only once, or one whose old drive hangs would keep listed slices from ever being shed.

**Cost.** One small lookup every 2 s from each such donor. A web server that comes back is still noticed only when the wait ends, since nobody reports on it.

**Test.** `TestWithheldRoomIsOfferedAgainWhenTheSeedReturns`, and the script of this name.
