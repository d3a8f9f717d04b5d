# `catch-up` left a replaced signing key in the folder

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** After taking a catalogue with a newer signing key, the folder still had the old key's file, and so would its backups.

**Cause.** Only a command that appointed a key deleted the old one.

**Fix.** `catch-up` deletes it too.

**Test.** `TestCatchingUpDeletesTheKeyThatTheSwarmHasReplaced`.
