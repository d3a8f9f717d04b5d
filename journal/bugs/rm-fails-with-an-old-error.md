# `rm --withdrawn` failed with the error of a save that was long past

**Fixed.**

**Found by** an outside test under load.

**How it showed.** `serve` ran out of file descriptors for a moment. Much later, `rm --withdrawn` refused once, with that error.

**Cause.** The removal waited for the new version's header with `Store.Sync`, which reports any slice's failure since its last call.

**Fix.** It uses `Store.Save`, which answers only for the slices that it is given. The end of a background pull had the same mistake.

**Cost.** None is known.

**Test.** `TestAnOldFailureToSaveDoesNotStopARemoval`.
