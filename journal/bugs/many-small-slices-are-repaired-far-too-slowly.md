# A model of many small slices is repaired at a few hundred slices a second, however fast the links

**Open.** It matters only where slices are below about 250 kB for each Gbit/s.

**Found by** an outside test at scale.

**How it showed.** One of three donors died, and a new one had to take 30,000 slices of 2 kB. After 39 s, twice a generous bound, half to two thirds were repaired.

**Cause,** in part. A donor gets at most 128 repairs at a time, four times a second, which allows 512 a second.

**Tried.** We raised that limit to 384. On four cores the script then repaired 9,251 and 8,329 slices in 40 s, which is under the old limit. So there something else is slower still, and we did not find out what. The change was not kept.

**Test.** The script of this name.
