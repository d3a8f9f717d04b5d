# `kestrel join` with a revoked invite overwrote the named invite that worked

**Fixed.**

**Found by** outside tests of security and of a volunteer's disk.

**How it showed.** It said "Joined", and the next chat was refused. The named invite was nowhere on the machine.

**Cause.** A list of models was taken as proof that the invite worked, but that came from the saved catalogue.

**Fix.** An invite for a swarm that the machine knows is saved only if the newest signed catalogue, here or at a tracker, bears out its ticket and its epoch. A named invite that works is never given up for the public one, nor an enrolled one for one that is not, and `run LINK` takes only the addresses from a link. `service install` checks as `join` does.

**Cost.** A new named invite for a swarm that the machine knows cannot be saved while no tracker answers, unless the machine's catalogue already lists it.

**Test.** `TestAStaleOrForgedInviteDisplacesNothing`.
