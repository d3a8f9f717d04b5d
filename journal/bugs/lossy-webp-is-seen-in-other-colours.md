# A lossy WebP reached the model washed out

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** A white WebP got exactly the reply of a PNG of level 235, and a black one that of level 16.

**Cause.** Go's decoder returns planes in video's range, 16 to 235, in a type that converts them by JPEG's range, 0 to 255.

**Fix.** `fromVideoRange` converts a lossy WebP by BT.601, with or without transparency.

**Cost.** One more copy of the picture while it is decoded.

**Test.** `TestALossyWebPKeepsItsWhiteAndItsBlack`.
