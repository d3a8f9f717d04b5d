# `leave` took an invite's unknown seed for a donor that had everything

**Fixed.**

**Found by** an outside test of a volunteer's stored data and caps.

**How it showed.** With no other machine running, and an invite that named a new seed, `leave` thanked the owner of the swarm's only copy, which was an imported file.

**Cause.** An earlier fix had added the invite's seeds to those that a donor remembers. With no tracker they are listed as possible holders, and a holder that the catalogue does not name as a seed was taken for a donor that had answered. `config disk --force` counted the same phantom.

**Fix.** A donor remembers only seeds that its catalogue names. No other could be an anchor.

**Cost.** None.

**Test.** `TestASeedThatOnlyAnInviteNamesIsNoCopyOfALeaversImport`, and the script of this name.
