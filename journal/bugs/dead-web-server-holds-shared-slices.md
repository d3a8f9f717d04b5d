# One model's dead web server kept donors from copying another model that shared its slices

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** After 75 s, 171 of the 210 slices of a model on the seed had no copy.

**Cause.** The seed had the shared slices, so the tracker took orders for the web's model to be fetches from the seed. But donors ask no seed for such a model, so those orders hung, and took all of the seed's places.

**Fix.** An order for a model on the web always takes one of its server's places, and no other slice waits for it.

**Test.** `TestADeadWebServerHoldsBackNoModelThatSharesItsSlices`.
