# After a move, the old server's seed kept a new model from getting any copies

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The seed's key was restored on a new machine while the old one still ran. A model that was published there had no copies after two minutes.

**Cause.** Two seeds had one id, so trackers and donors took one for the other.

**Fix.** A seed pauses itself when a catalogue that its own folder lacks has moved it to another address, and logs why. It resumes when the folder overrules that catalogue, or [if it was restored](catch-up-wakes-the-old-seed.md), catches up.

**Cost.** A seed whose backup is older than its own move serves nothing until `catch-up`. A thief of the signing key can pause the seed in this way, until `rotate-key --stolen`.

**Test.** `TestVolunteersFollowAServerThatMovesWhileTheOldOneRuns`.
