# A second check from outside

**Decision.** After the second round's rewrites, someone who wrote none of them extended the checker and reviewed the changed tests. The additions to the checker stand.
This page is the log of those runs.

**The problem.** The scheduler, the transport, the audits and the keys had been rewritten, and the documents promised much that [the checker](../checker-from-outside.md)
never tried. Many tests had also been changed or deleted along with the code that they tested. Someone who wrote none of it extended the storm, and compared the old tests with the new.

## The storms

`sudo make check SEED=N`, on one busy machine. Every reply is compared with the full file's.

| seed | commit | checker | right turns | faults | broken promises |
|---|---|---|---|---|---|
| 70117 | `cee188f` | as it was | 15,526 | 514 | none |
| 70118 | `cee188f` | extended, with 9 donors and 6 chatters | 5,384 | 155 | one: a lowered cap was ignored (the second bug below) |
| 70119 | `b368182` with the first two fixes below | extended | 21,733 | 609 | none |
| 70120 | `b987d82` | extended | 24,414 | 516 | none |
| 70121 | `c5bf85c` | extended | 21,462 | 524 | none |

No reply was wrong. A turn may fail only for a reason that the record shows: its chatter was killed, paused, banned or alone, its disk was full, or its model had been replaced.
In the first storm four chatters could not repeat a turn alone after a restart, because the checker had spoiled their only copy of a dense slice.

## What the storm now holds the program to

| promise | the record must show |
|---|---|
| Packet loss costs only time | 0.5% of all packets are always lost, and now and then a tenth of one node's. No turn fails for that. |
| A lying web server costs only a retry | It flips bits, ignores ranges, shortens the file, hangs up and answers 503. When it is a model's only source and lies at first, every chatter still gets the right reply. |
| A reply comes from one version | A model is replaced every 16 s, and sometimes withdrawn, while it is in use. Each reply is wholly one version's, or a true start of one and an error that says why. |
| A ban shuts a network out, and can be lifted | A banned donor stops counting, and every slice still has three copies. A banned chatter repeats its last turn, and is told why it gets no more. Both work again afterwards. |
| A lowered cap holds within a minute | A third of the volunteers have their disks halved at once, under load. All come within their caps, and no donor deletes a last copy. |
| `pause`, `resume` and rate caps work on a running node | The commands succeed among all the other faults. Only a turn during the pause may fail, and it says so. |

It still does not try llama.cpp models, the GPU, key rotation, revoked invites, monthly caps, `--private`, lying trackers, or the attacks of [test/hostile](../../test/hostile). Those have tests of their own, but not among other faults.
It does not measure that a paused node is silent or that a rate cap holds, nor that a reply during the storm is of the *newest* version. Its links are not limited and its slices are small, so it says nothing about speed, or about sharing a household's link.

## Bugs found

| what happened | why | its test |
|---|---|---|
| A second chat on one machine failed with `no reachable holder`, while the link was full of the first one's slices. | The new scheduler fetches awaited slices in order, and one layer can take minutes. | `TestAChatDoesNotRunOutOfPatienceBehindAnother` |
| A volunteer that had started on a full disk ignored `config` and `pause` until it was restarted, though the commands succeeded. | It tried only once to write the file by which they find it. | `TestADonorThatStartedOnAFullDiskObeysItsOwnerOnceThereIsRoom` |
| A seed whose receivers acknowledged 0.4 s late used 8% of an unpaced link, and 1% when they were a second late. | It took the delay for a queue of its own, as the first scheduler once had. | a story in `seed.txt` |
| One peer that claimed to be very late left an honest chat 17% of a seed. The old test required a third. | A chat that had a sixth counted as heavy too, so the liar was no longer curbed. | likewise |

Only the second came from the storm. The others were found by porting deleted tests, so **a rewrite should port the tests of old bugs first**.

For the first, the old scheduler gave a chat more patience while its slice waited its turn. That let a neighbour's false offer put off the error, and promise 2 allows only the seed to do so.
Now a chat that has had no chunk for 20 s goes before the others until it gets one, and its patience stays as it was.

A banned chatter was told of the ban only when its patience ran out, after a minute. Now the status line and the chat page say so as soon as it waits.
The chat itself still lasts out its patience: ending it on a tracker's word would fail turns that a web server, or a ban just lifted, would have let through.

## The changed tests

| test | verdict |
|---|---|
| The first scheduler's tests, against the new stories | **Looser.** Six stories restore late receipts, a slow acknowledger, a late liar at a seed, repair's quarter, liars with slow handshakes, and idle holders. The wait behind another chat has the test above. |
| | Not restored: the pioneer, rushes and scouting, which are gone; the gauge's arithmetic; slow downlinks at a seed; and keeping lossy connections busy. A peer that is always busy is now rested, and no longer dropped. |
| The audit's `FuzzJudge` | **Looser**, since it checked only an answer's length. It again requires the leaf's bytes. |
| `TestPrefetchingLastsFromATurnsFirstMissToItsEnd` | Looser for a while; `aea17ba` made it as it had been. |
| `TestOperatorChangesModelsInARunningSwarm`, `TestModelsComeAndGo` | Stricter. The old ones contradicted promise 3. |
| `TestSilenceIsForgivenTwice`, `TestExtraCopiesArePacedAndFollowDemand`, `TestABusySeedNamesOthers`, `TestARelaysCapIsSharedBySubnet`, `TestDonorOnAFullDisk` | As strict: the setting changed, and the limits did not. |
| The weekly scrub, and the donor that lacks a tenth | Stricter. |
| The monthly cap | As strict for renewal. It runs for hours where it ran for days. |
| Charters in place of handovers | As strict: a retired key still changes nothing, and there are more forgeries. |
| Reports on the rendezvous; wishes in place of lending and errands; `test/nat` | As strict or stricter. A donor with `--no-relay` is judged by what it passes on. |
| The simulator's crowd, and `TestDonorsKeepToTheirDisks` | Looser, with need: prefetching now uses the time between turns, and full donors relay from memory. |
| `TestASmallCrowdIsServedAndComesBack` | It waits for 99.5% of the peers instead of all, since they now come and go, and for three copies instead of two. |
| The APIs' refusals, and the page's failed turn | They follow the new features. A failed reply is still not sent along; one that the user stopped is. |
