# `import` compared only the first slice of the header

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** Of a file with the same tensors in another order, it took 2 of 636 slices.

**Cause.** The sizes and the first slice matched, so tensors were not matched by name.

**Fix.** It checks every slice of every header.

**Test.** `TestImportNoticesAHeaderThatDiffersAfterItsFirstSlice`.
