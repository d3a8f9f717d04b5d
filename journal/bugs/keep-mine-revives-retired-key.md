# `catch-up --keep mine` appointed a retired or stolen signing key again

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** Its thief could then replace models.

**Cause.** The folder's key was kept with the rest of its catalogue.

**Fix.** It refuses if the swarm has declared a theft that the folder lacks, and makes a new key if the swarm has another.

**Test.** `TestKeepingMyChangesRevivesNoKey`.
