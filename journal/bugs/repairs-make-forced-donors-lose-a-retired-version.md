# Forced donors kept slices that the seed had, and lost three quarters of a withdrawn model

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** The model's file was gone. Four trusted donors were forced to 14%, a second apart, and 73 of its 101 slices were lost.

**Cause.** Each deleted its retired slices first, on the proof of a donor that was forced next. The last was left with all of them, and had to meet its cap.

**Fix.** [`--force` needs a proof of each slice](../forced-caps.md), so the last donor stops.

**Tried.** [Two changes of the order](donors-forced-together-lose-a-retired-version.md) only moved the loss.

**Cost.** It stays over its cap.

**Test.** `TestDonorsThatAreForcedOnProofsKeepOneCopyBetweenThem`.
