# A chat behind a symmetric NAT waited 10 s for each further holder that needed a tracker's relay

**Fixed.**

**Found by** an outside test, in which two turns on replaced versions took 21 and 27 s.

**How it showed.** A chatter and twelve small donors were behind symmetric NATs. The chat waited 3 s for its first circuit, and then 10 s at each layer whose slice none of its neighbours had.

**Cause.** A chat gives its neighbours 10 s to relay a slice before it turns to a tracker, unless it has none. The holders at the ends of its circuits counted as such neighbours, although a volunteer behind NAT is never asked to relay. So did volunteers that had never heard of the replaced version.

**Fix.** A chat waits only 3 s for a slice that no neighbour has, if all its neighbours are behind NAT or the version has been replaced. The turns of 14 s now take 7 to 11 s.

**Cost.** A tracker relays somewhat more in those two cases: 3.8 MB for that turn on a replaced version, where it was 3.2 MB. Each layer that needs a new circuit still waits 3 s. The simulations of `walled-holders` and `walled-in` give the same waits as before.

**Test.** Two stories in `internal/peer/schedule/testdata/scripts/helping.txt`.
