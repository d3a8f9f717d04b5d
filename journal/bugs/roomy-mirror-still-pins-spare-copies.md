# Beside a mirror of every model, spare copies still never made way for a repair

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** 60 s after a death, 45 of 510 slices had two copies, beside 75 with four.

**Cause.** [The first fix](mirrors-pin-spare-copies.md) knew a mirror by its refusal to evict. One that has room and every needy slice is never asked. Our test had only full mirrors.

**Fix.** The tracker instead guesses that any holder of a whole model is pinned. The repair now takes 8 s.

**Cost.** A mirror that is still incomplete is not recognised. While a slice is stuck beside an ordinary donor that has a whole model, the others refuse some evictions every 10 s.

**Test.** `TestSpareCopiesMakeWayBesideADonorWithRoomForEverything`.
