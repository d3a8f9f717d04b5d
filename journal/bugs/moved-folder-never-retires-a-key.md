# In an operator's folder that was upgraded or moved, a key that `rotate-key` retired can still stop all signing

**Open.**

**Found by** an outside test of the last fixes.

**How it showed.** The retired key signed a catalogue and connected once. `ban` then failed, and `catch-up` would have taken that key's model.

**Cause.** Such a folder counts as restored, and [keeps that mark](catch-up-then-rotation-undoes-changes.md) so that a rotation cannot undo newer changes. So no plain rotation in it is ever taken as settled. This is [a known bug](retired-key-stops-the-operator.md) in a wider form.

**Fix.** None yet. Clearing the mark sooner loses changes. It could lapse after a week.

**Meanwhile.** If an old key may be in other hands, use `kestrel rotate-key --stolen`, and do not let `catch-up` take its changes.

**Test.** The script of this name in `test/outside`, which is expected to fail.
