# A donor whose drive was not mounted at its first start in a second swarm later deleted the first swarm's last copies

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Both swarms listed the same file. A lower `disk` deleted 105 of the first swarm's 110 last copies, on the word of the second swarm's seed.

**Cause.** The donor [listed the other swarm's slices](moved-donors-never-make-room.md) once, when it moved, and took whatever turned up later for this swarm's.

**Fix.** It lists the slices that it fetches instead, each with the time of its file, in the file `fetched`. Every other file that another swarm lists is protected, including one that takes the place of a fetched one.

**Cost.** If that record is lost, or the files are copied with new times, such slices are not evicted until `leave`. The same goes for those that a moved donor fetched under the earlier record.

**Test.** `TestOnlyTheVeryFilesThatADonorFetchedAreItsPresentSwarms`.
