# A donor that was off while a model was published and withdrawn again could delete it at once

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** In a test, it deleted every slice of a model that had just been withdrawn for the second time.

**Cause.** It never saw the model listed, and so kept the age from the first withdrawal.

**Fix.** `ages.json` has the catalogue's version. A donor that skips a version cannot know what that listed, so it begins every retired model's week again.

**Cost.** A donor that often misses changes keeps retired models for longer, and `leave` keeps their last copies for as long. Their room still goes to any promised copy, and to the owner's limits.

**Test.** The week [has since been removed](../age-deletes-nothing.md): `TestAgeDeletesNoRetiredVersion`, `TestASweepKeepsOrphans`.
