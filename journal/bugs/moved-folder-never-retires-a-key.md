# In an operator's folder that was upgraded or moved, a key that was replaced before any tracker had caught up can still stop all signing

**Open.** It is fixed while a tracker that has caught up answers.

**Found by** an outside test of the last fixes.

**How it showed.** The retired key signed a catalogue and connected once. `ban` then failed, and `catch-up` would have taken that key's model.

**Cause.** Such a folder counts as restored for good, so no plain rotation in it ever overruled the old key.

**Fix.** That of [the retired key](retired-key-stops-the-operator.md). Since retiring a key no longer undoes anything, a tracker's word is enough for it in such a folder.

**What remains.** Just after `host` has started, no tracker may yet confirm the folder. `rotate-key` then replaces the key without retiring it, and does not say so. That showed in 12 of 75 runs, and in none of 25 that waited two seconds.

**Meanwhile.** Run `rotate-key` only while `/healthz` reports no problem. If an old key does stop you, `kestrel catch-up --keep mine` dismisses its changes, and `kestrel rotate-key --stolen` ends it for good.

**Test.** `TestARetiredKeyStopsNothingAndARotationUndoesNothing` has the part that is fixed. The script of this name shows the rest, by chance.
