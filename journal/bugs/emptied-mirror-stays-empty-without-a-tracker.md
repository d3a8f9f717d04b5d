# While no tracker answered, a mirror took none of its own model's lost copies

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** A mirror came back with an empty disk. After 230 s it had 10 of about 200 slices, which two donors served.

**Cause.** It hides the room that it needs from the roll call, and fetched by itself only under a tracker.

**Fix.** With no tracker in touch it fetches all the same, from the holders that stand-ins name.

**Cost.** None.

**Test.** `TestAMirrorFetchesWithNoTracker`.
