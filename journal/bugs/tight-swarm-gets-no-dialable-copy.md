# On nearly full disks, where nobody is enrolled, a slice may get no copy on a donor that can be dialled

**Not fixed.** It is one way into [the open bug of surplus copies](untrusted-surplus-blocks-repair.md), which says what is left. A fix was undone, because it stopped repairs.

**Found by** an outside test of the fixes to copies.

**How it showed.** Three donors behind NAT had the model, and an empty one with a public address got only its trial.

**Cause.** [The fix for nearly full disks](nearly-full-disks-never-repair.md) stopped every copy beyond the third.

**Fix.** Making such copies all the same was tried, and [took the room that a repair needed](dialable-spares-take-repair-room.md). A second try made one only if the donor kept room for all that is stored by the donors which lack the slice. In 401 of 3,000 drawn swarms, that still left repair further short after one to three deaths. Three copies come first.

No rule can avoid that in every swarm. Let the dialable donor have the only free room, enough for one slice, and let slices X and Y have different holders. If it takes X, a death among Y's holders is not repaired, and the other way round. If it takes neither, either death is.

**Meanwhile.** Add disk, or enrol your donors, or run `kestrel enrol --everyone` if there are no strangers among them.

**Test.** `TestOnNearlyFullDisksSlicesGetADialableCopyOnceTheOperatorVouches`.
