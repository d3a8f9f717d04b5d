# In one long storm with nobody enrolled, three slices stayed at two copies

**Open.** The cause is not known, nor whether 82c33128 has it too.

**Found by** `make check SEED=270331`, on 58557134. Seed 270411 passed beside it. The machine was busy, but the slices were stuck and not slow.

**How it showed.** In the last trial the seed and four donors died. Of the 288 short slices of the lasting models, 287 got their third copy.
That one, and two of the model that keeps changing, were still at two after 95 s. Both trackers gave the cause as "no room", and asked for 24 kB of disk.
The checker had reckoned that every copy would fit, if donors deleted the retired slices that the web server can prove. So its operator did not run `discard`.

**What the record shows.** The room that donors offered fell from 5.2 MB to 3.0 MB, and stayed there. So donors had offered the room of retired slices, failed to free it, and withheld it.

**Guesses.** An earlier trial has the web server lie, and after wrong bytes a donor asks it for those slices again only in ten minutes.
Or a donor gave up its search among retired slices that nobody can prove, before it came to one that can be proved. Or the checker's reckoning is too hopeful, and this is [the known want of room](untrusted-surplus-blocks-repair.md).

**Test.** None but that storm, which takes half an hour.
