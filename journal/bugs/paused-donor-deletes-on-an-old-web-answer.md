# After a pause, a donor deleted last copies on the word of a web server that had gone

**Fixed.**

**Found by** an outside search for lost data.

**How it showed.** Donors were stopped for 45 s while they shed, and the web server went away meanwhile. On waking, 14 of 20 deleted two to eight more slices, each a last copy.

**Cause.** A web proof was dated from the reading of its last byte, however long that had waited in a buffer.

**Fix.** `webseed.Witness` dates it from the last request that began at the signed address. If that is over 10 s old by either clock when the slice is whole, it asks again from the start for one of the slice's chunks, and verifies that.

**Tried.** Dating a proof from the slice's first request alone would leave a link under 5 Mbit/s unable to prove any slice of 20 MB. Our next rule asked again for one byte, and compared sizes and ETags. A reviewer pointed out that this shows little where a server gives no ETag.

**Cost.** One more chunk for each 10 s of proofs.

**Test.** `TestASliceIsDatedFromAQuestionToTheSignedAddress`, and the script of this name.
