# Seeing each promise's test fail

**Decision.** We take out each protection once, and check that its test then fails. This stands. The tables name the code as it was when each check was made.

**The problem.** A test of a promise passes both when the protection works and when the test never reaches it. With several layers of checking, and a swarm that
routes round trouble by design, the second is easy: a liar among honest peers may simply never be asked.

**What we did.** The tests in `test/` make the liar the only holder at first, count its lies, and bring the honest source back only after it has been used. We then
took out each protection in turn, with `go test -overlay`, and ran its tests. To repeat one, make the edit and run `go test ./test -run NAME`.

| taken out | where | test | what it said |
|---|---|---|---|
| a chunk's hash check | `ChunkHashes.Verify` | BadChunksCostARetry | a wrong reply for corrupt, swapped, reordered and cut-off chunks |
| the check of the list of chunk hashes | `Slice.VerifyHashes` | the same, "with hashes to match" | a wrong reply |
| the retry: a cheat fails the fetch | `link.read` | the same | all seven cases exit 1 |
| the signature check | `catalog.unseal` | LyingTracker, "altered" | a wrong reply |
| the check of whose key it is | `catalog.Verify` | LyingTracker, "forged" | a wrong reply |
| the rising version | `Library.Offer` | LyingTracker, "older" | a wrong reply |
| the manifest's match with the catalogue | `Library.Add` | LyingTracker, "another manifest" | a wrong reply |
| verifying on read | `store.readChunks` | RottenSliceIsNeverUsed, …NeverServed | the chat fails; seed, donor and chatter each send rotten bytes |
| giving up | `Exchange.Fetch` | NoReachableHolder | all three cases hang |
| saving the catalogue and manifests | `library.folder.save` | RestartedChatterNeedsNobody | exits 1 after a minute |
| forgetting a dead donor's copies | `Index.Leave` | DeadDonorsSlicesAreCopiedAgain | the tracker counts 3 copies, but the disks have 2 |
| not counting chatters | `Slice.addHolder` | OnlyLiveDonorsCopiesCount | donors stop short of three copies |
| the deadline on a silent peer | `Tracker.converse` | the same | the frozen donor is never missed |
| waiting for the last chunk | `Store.record` | DonorKilled…, ChatterKilledWhileWriting | a half-written file has a finished name |
| reporting only after the rename (which we also delayed by 0.3 s) | `Store.commit` | DonorKilledWhileWriting | it reported 1 slice, and has 0 |
| heeding a failed write | `Store.record` | DonorOnAFullDisk | a file with a hole has a finished name |
| checking the disk on return | `Donor.check` | ReturningDonorVouchesOnlyForWhatItHas | 193 rotten slices count as copies |
| the folder's lock | `node.Lock` | BadInput | a second `serve` starts |
| the disk cap | `Node.openStore` | ConcurrentChatsKeepWithinASmallCap | 108 slices on a disk capped at 8 |

**Three of the nineteen passed at first**, and those tests were made stricter.

- *The cap.* The test counted finished files, and the chats ended before the first batch had been renamed. It now counts unfinished ones too, and looks once more at the end.
- *The full disk.* An 8 kB slice has two pages, and writing its hashes allocates one of them, so the disk nearly always filled between slices. The test now uses 250 kB slices.
- *Chatters' copies.* The test took the tracker's word that there were three copies, which the broken tracker gave early. It now reads the donors' disks first.

**Lending and returning donors** came later. The first four are in `test/`, which builds the program itself, so an overlay goes in `GOFLAGS`. The rest are in their packages.

| taken out | where | test | what it said |
|---|---|---|---|
| `--no-relay`, for errands | `Node.startPeer` | NoRelayRunsNoErrands | a chatter and a donor each accept one |
| `--no-relay`, for rushes | `Node.lends` | NoRelayLendsNothing | it fetched 29 slices for the crowd |
| evicting only for what is awaited | `Exchange.begin` | LendingEvictsNothingFromAFullDisk | 150 of its own 194 slices are left |
| that, and cutting the list to the free room | and `Exchange.fitting` | LendingEvictsNothingFromTheCache | 176 are left |
| listing one of the slices on a donor's disk | `Directory.tell` | ReturningDonorCountsOnlyWhatItHasChecked | it was told to fetch that one too |
| following only on the tracker's latest models | `session.report` | DonorFollowsOnlyOnceItHasListedItsDisk | it follows with no slice listed |
| ordering only followers | `round.enlist` | ReturningDonorIsOrderedOnlyWhatItLacks | four slices are ordered before it has listed any |
| answering an order for a slice that is there | `Donor.obey` | OrderThatCrossesAReportMovesNoBytes | it counts the slice as fetched |

**What these tests cannot see.** Truncated and oversized chunks are refused by length before any hash is computed, so only the third row affects them. `kill -9` leaves the
page cache intact, so a missing `fsync` goes unnoticed here; the store's own crash tests cover that, on a disk that forgets what was not synced. And that a restarted
chatter does not wait for the network is tested only as "finishes while the others are frozen", since tests assert no times.

**What writing them found.** A chatter that had been away started on the model that it knew, heard that it had been replaced, and waited out its full 60 s for slices that nobody
would serve; a fetch now ends as soon as its model is unlisted, and the chat starts again. And `kestrel list`, on its own, always answered from the saved catalogue, so it would
never have shown a new model; it now gives the trackers up to 2 s. A chat still gives them none.
