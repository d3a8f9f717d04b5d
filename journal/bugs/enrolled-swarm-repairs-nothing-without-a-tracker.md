# In an enrolled swarm, the roll call replaced no lost copy

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** The operator's machine and one of eight donors died. After 230 s none of about 30 lost copies had been made.

**Cause.** Where donors are trusted, a tracker fills each disk with spare copies up to its reserve of 5%, and the roll call left that reserve alone.

**Fix.** There a credible repair may use the reserve, since a tracker that returns can evict spare copies to restore it.

**Cost.** The roll call still deletes nothing, so it can replace only 5% of the donated disk.

**Test.** `TestAmongTrustedDonorsARepairWithNoTrackerTakesTheReserve`.
