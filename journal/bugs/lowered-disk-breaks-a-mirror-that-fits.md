# Lowering a mirror's `disk` deleted part of the mirrored model, although all of it fitted

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** The mirror deleted about 40 of its model's 110 slices, and kept over 70 fourth copies of another.

**Cause.** Only an eviction asked whether a slice was mirrored.

**Fix.** [The order of deletion](../order-of-deletion.md) takes a mirrored slice last among those that have a source.

**Cost.** The other model's slices may fall below three copies first, and are then repaired.

**Test.** `TestALoweredCapSparesAMirroredModel`, and the script of this name.
