# In an operator's folder that was upgraded or moved, a key that was replaced before any tracker had caught up could still stop all signing

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** The retired key signed a catalogue and connected once. `ban` then failed, and `catch-up` would have taken that key's model.

**Cause.** Such a folder counts as restored for good, so no plain rotation in it ever overruled the old key.

**Fix.** That of [the retired key](retired-key-stops-the-operator.md). Since retiring a key no longer undoes anything, a tracker's word is enough for it in such a folder.

Just after `host` had started, no tracker could yet give that word, and `rotate-key` replaced the key without retiring it or saying so. That showed in 12 of 75 runs.
The command now waits up to 40 s for a tracker that answers to catch up. If none does, the folder cannot be told from an old backup, whose commands must refuse (G15). The key is then replaced but not retired, and the command says so, and what to do.

**Cost.** In such a folder, `rotate-key` takes 40 s longer if the swarm has no donor, since its tracker then never catches up.

**Test.** `TestARetiredKeyStopsNothingAndARotationUndoesNothing`, `TestAMovedFolderRetiresItsKeyOnceTheTrackerHasCaughtUp`.
