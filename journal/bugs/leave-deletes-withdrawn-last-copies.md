# `leave` deletes the only copies of a withdrawn model

**Open.** It no longer does so silently.

**Found by** an outside test of the operator's commands.

**How it showed.** Seconds after a withdrawal, it deleted 26 last copies and thanked the owner.

**Cause.** A withdrawn model has no holders at any tracker and no takers, so it cannot be handed on, and it was deleted like free room.

**Fix.** `leave` still deletes such a model, by design: the operator has given it up, and donors keep it for a week only while they can spare the room. Refusing would make `leave` fail for a week after every new version. But it now deletes only slices that a saved manifest shows to be retired, under a catalogue that a tracker has confirmed, and it says so, as its help does.

**Meanwhile.** An operator should keep a model's file until sure that it will not be published again.

**Test.** `TestLeaveSaysThatItDeletesAWithdrawnModel` covers what it says.
