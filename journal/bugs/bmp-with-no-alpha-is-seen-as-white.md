# Some BMP files reached the model all white

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** A red BMP of 32 bits, with a header of version 5 and zero in each pixel's unused byte, got the probabilities of a white picture. A GIF whose first frame is smaller than its canvas was cropped to that frame.

**Cause.** Go's decoder takes the fourth byte for alpha under any long header, and returns a GIF's frame without its canvas.

**Fix.** A BMP whose alpha is zero everywhere is opaque, as in browsers. A GIF's frame is put in its place.

**Cost.** None. Go's decoders still refuse an animated WebP, a BMP with bit fields and no alpha, and some progressive JPEGs with restart markers. Those get an error, or in a tool's result a note to the model.

**Test.** `TestABMPWithAnUnusedAlphaIsOpaque` and `TestAGIFsFirstFrameKeepsItsPlace`.
