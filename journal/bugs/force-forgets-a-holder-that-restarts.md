# `config disk --force` forgets a holder that restarts meanwhile, and deletes last copies before that holder's

**Fixed.**

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, a donor had the only copy of one model, and shared another with a second donor. It was forced to a size that held all of the first.
Five seconds into the command, having given its inventory twice, the second donor was stopped for 25 s. 39 of the first model's 110 slices ended on no disk, while the donor kept 66 that the other has.
`kestrel pause` on the second donor does the same (40 lost). A stop of 6 s loses nothing.

**Cause.** In each pass, `forcing.settle` (internal/peer/donor/force.go) calls `survey.hear`, which replaces all that was known, and drops a donor that misses one question from `answered` for good.
Its slices then rank with those that nobody has ever claimed. `retain.Place` has no risk for "was kept seconds ago by a donor that is now silent".

**Fix.** Each pass asks every donor that was ever asked, unless none has answered at all. Without that exception, [a silent swarm](force-waits-for-a-silent-swarm.md) cost 22 s, where its script allows 20. A silent donor's last word is kept as stale. Its slices go after those that somebody keeps now, and before undecided ones, but only once the settlement is over. A report would have let them go earlier, on a promise that may since have been withdrawn. The holders of retired slices are heard first, so that one which falls silent during the search for proofs is remembered too.

**Cost.** Up to 3 s more in each pass while a holder is silent.

**Test.** `TestAForcedCapRemembersAHolderThatFallsSilent`, and the script of this name.
