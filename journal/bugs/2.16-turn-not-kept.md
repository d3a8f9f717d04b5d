# A turn that worked and fitted the cache was not kept for offline use

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** On a slow link or a full disk the turn succeeded, said nothing, and failed offline after a restart.

**Cause.** The engine gave the weights 15 s to come back, logged its failure, and never tried again.

**Fix.** A turn waits for as long as those weights are arriving. If it cannot save them, the reply has a notice, and the engine tries again until the next turn, and once more when it closes.

**Cost.** The end of such a turn waits for the download, or for the chat's patience if no holder answers. Closing an engine can take 5 s longer.

**Test.** `TestATurnIsKeptHoweverLongThatTakes`.
