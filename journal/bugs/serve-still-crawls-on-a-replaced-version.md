# A `serve` that had met the donors earlier still took minutes for a turn on a replaced version

**Fixed.**

**Found by** an outside test of [the fix for a tracker's answers](replaced-version-fetches-crawl.md).

**How it showed.** The turn took 134 s on idle links, and no time at all after a restart.

**Cause.** A donor does not say when it deletes a slice that it has announced. The chatter shunned each donor that then refused one, also for the slices that it still had.

**Fix.** For a replaced version, a neighbour's first refusal of each slice costs it nothing. The turn now takes 5 s.

**Cost.** A liar can waste one round trip for each slice of such a version before it is shunned.

**Test.** The two stories of refusals of a replaced version in the scheduler's `liars.txt`, which `TestScripts` plays.
