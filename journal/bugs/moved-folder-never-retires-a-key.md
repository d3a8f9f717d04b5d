# In an operator's folder that was upgraded or moved, a key that `rotate-key` had retired could still stop all signing

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** The retired key signed a catalogue and connected once. `ban` then failed, and `catch-up` would have taken that key's model.

**Cause.** Such a folder counts as restored for good, so no plain rotation in it ever overruled the old key.

**Fix.** That of [the retired key](retired-key-stops-the-operator.md). Since retiring a key no longer undoes anything, a tracker's word is enough for it in such a folder.

**Test.** `TestARetiredKeyStopsNothingAndARotationUndoesNothing`.
