# After `catch-up`, a seed that had lost its key served nothing

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** A new model got no copy, with a green `/healthz`.

**Cause.** The seed stopped trying to sign itself in once it found the folder behind.

**Fix.** It goes on trying, and `/healthz` reports a seed that is not listed.

**Cost.** None.

**Test.** `TestARestoredHostServesTheSwarmsChangesAndSignsAfterCatchUp`, and the script `seed-with-a-new-key-stays-unlisted-after-catch-up`.
