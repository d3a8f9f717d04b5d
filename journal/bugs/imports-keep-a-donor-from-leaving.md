# With the seed away, a donor cannot leave while the other holders have only imported the model

**Open.** Nothing is lost. No fix has been tried.

**Found by** an outside storm.

**How it showed.** Seven enrolled donors had imported a model, and an eighth had room for it. `leave` failed once with 765 of 810 slices kept, and once had not ended after 400 s. With no imports it took 24 s.

**Cause.** The tracker counts imports as copies, so it orders none. But [an import is no anchor](imported-file-is-an-anchor.md), so the donor may delete nothing. 82c33128 left in 5 s, by trusting the imports.

**What to try.** Have the leaver's slices copied if no anchor has proved them, whatever their count.

**Test.** The script of this name shows it. It can take many minutes, so `make known` does not run it.
