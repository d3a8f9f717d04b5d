# A repair went on waiting for room after a retired model's file had come back to the seed

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** 50 s after the file's return, 93 of 110 slices still had two copies.

**Cause.** [A donor watched only for anchors that had not answered](repair-ignores-the-returned-seed.md), and this seed had refused.

**Fix.** It asks such a seed for one random slice every 10 s, and a proof ends the wait.

**Cost.** One small challenge every 10 s from each donor that withholds room.

**Test.** `TestWithheldRoomIsOfferedAgainWhenTheSeedsFileReturns`, and the script of this name.
