# Random faults, and separate machines

**Decision.** A checker mixes random faults and holds a whole swarm to its promises. This stands, and [another page](../checker-from-outside.md) has its design.
This page is the log of its first runs; [the list of promises](../../docs/contributing/promises.md) says what checks each one now.

Each promise has a test of its own in [test/](../../test). This page is about a second check, [test/checker](../../test/checker), which was written from the documents
alone and mixes faults. It runs the built program, calls its API, reads and damages its data folders, and records all that it sees. A separate step judges the record.

    sudo make check            # 10,000 turns and 500 faults at least; 7 minutes; out/check/ has the record and the logs
    sudo make check SEED=2

It needs Linux, `ip` and `nft`. `make test` has a storm of 25 faults, with wide slack and no wrong clocks. A seed fixes each node's faults and requests, but not how they interleave.

## The promises, and how each is held

| promise | the record must show |
|---|---|
| **1.** No unverified byte reaches the model | Every reply, even one cut short, is what `run --file` gives, with liars present and disks rotting. No finished file has wrong bytes unless the checker put them there. |
| **2.** The reply is the full file's | The same: streamed, whole, through `kestrel run`, and two at once. |
| A missing slice fails in words, after 60 s | With everybody gone, a new prompt says `no reachable holder`, no sooner than the patience and at most 15 s later. |
| **3.** What was fetched keeps working | A chatter that is cut off repeats its last turn, and again after `kill -9`. So do all of them at the end, with no other node alive. Only if a dense slice rotted under the running chatter, and is still bad or gone, may the repeat after the restart say `no reachable holder`. |
| **4.** A copy counts only once it is on disk | A tracker that has been left in peace for 30 s counts no more than the disks held meanwhile. At rest it counts every honest copy and no false one. |
| Three copies return within a bound | The seed and a third of the donors die silently. Within 15 s, and 15 s of slack, every slice is on three disks. |
| A donor gives up only what three others have | Every sound slice that leaves a donor's disk is looked for on the others. |
| **5.** A fault costs only time | No turn fails unless its own chatter was killed or its disk is full. No process exits by itself. |
| An old or empty node catches up first | A tracker with an empty disk is not ready until it counts three copies. After the storm all nodes have the newest catalogue, and answer with a replaced model's new weights. |

The documents promise more, which only other tests hold:

| promise | test |
|---|---|
| A lying tracker cannot change an answer, even with a forged or an older catalogue | `TestLyingTrackerCannotChangeTheAnswer` |
| Disk caps, monthly caps and rate caps hold | `TestConcurrentChatsKeepWithinASmallCap`, `TestDonorRestsAtItsMonthlyCap`, [what a volunteer pays](volunteer-costs.md) |
| With `--no-relay` a volunteer fetches nothing for others | `TestAChatterWithNoRelayFetchesNothingForOthers`, `TestADonorWithNoRelayFetchesNothingForOthers` |
| A chatter evicts nothing in order to help, and helps with a full disk too | `TestHelpingEvictsNothingFromTheCache`, `TestAVolunteerWithAFullDiskHelpsAndEvictsNothing` |
| Strangers can neither fill a chatter's disk nor make it download much | `TestAStrangerCannotFillAChattersDisk`, `TestAStrangerWhoTakesNothingCannotMakeAVolunteerDownloadMuch` |
| Fetching in the background outlives a restart, stops when told, and keeps within the caps | `test/idle_test.go` |
| Each path through NAT works | `test/nat` |
| Real models give the full file's reply, under a small cache and after their child is killed, the child exits when its parent is killed, and only the pinned llama.cpp is installed | `TestARealModel` |
| Models, the signing key and the trackers change while the swarm runs, with no new invite | `TestOperatorChangesModelsInARunningSwarm`, `TestSecondTrackerCarriesOn` |
| A chatter serves what it has, and two chats share a fetch | `TestChatterServesWhatItHas`, `TestConcurrentChatsShareAFetch` |
| The API does not listen beyond loopback without a key | `TestBadInput` |
| The demo is as other programs expect it | `TestDemoAsOtherProgramsSeeIt` |
| An old `operator/` is noticed, and a seed with damaged records says so | `TestAnOldOperatorsFolderIsNoticedAndMended`, `TestASeedWithDamagedRecordsIsNotHealthy` |
| The README's commands work | `TestReadme` |

### What nothing checks from outside

No test holds the built program to these. Some have a test inside a package.

| promise | all that holds it |
|---|---|
| Prompts stay on the machine | No test. `internal/wire` has no message that could carry one. |
| One peer that lies about its lateness or its links starves nobody | Package tests only; the storm has no such liar. See the bugs below. |
| Repair gets a quarter of a busy donor's uplink | `TestWhoIsServedFirst` checks the order, not the share. The storm's links are not limited, so it does not try the B / U of the bound. |
| A donor that lacks a tenth of what it claims is caught within 5 minutes | `TestDonorThatLacksATenthIsCaughtInTime`, `BenchmarkAudits`. The storm's boaster claims everything. |
| Copies are spread over networks, and each slice has a dialable one | `TestCopiesSpreadOverNetworks`, `TestEverySliceGetsADialableCopy` |
| A flood cannot exhaust a node, and connections and relaying are capped | `TestOneMachineCannotExhaustATracker`, `TestAFullHostTurnsAwayAllButTrackers`, `TestARelayIsNoOpenProxy`, `TestBadFramesAreRefused` |
| A donor reads its whole disk once a week, and sooner for cause | `TestScrubReadsEverySliceInItsPeriod` and `TestDonorScrubsAtAWeeklyPaceAndReadsTheRestAfterRot`, on a fake clock; `TestHoldersReadTheirCopiesWhenOneIsLost` |
| Only the seed's "busy" extends a chat's patience | `TestOnlyTheSeedCanBuyTimeByBeingBusy` |
| A slice may wait its turn behind others, but not on a stranger's word | `TestOnlyAWantThatWaitsItsTurnSharesTheProgressAheadOfIt`, `TestAPullThatIsMovingDoesNotRunOutOfPatience`. The storm times a failure only when no neighbour is left. |
| False word of another tracker's order delays a repair by 60 s at most | `TestAFalseTakerDelaysARepairOnlySoLong` |
| A tracker that names only false holders is passed over | `TestATrackerThatNamesOnlyFalseHoldersIsPassedOver`. The storm's trackers are honest. |
| A slice file that cannot be read is given up | `TestAFileThatCannotBeReadIsGivenUp`. The storm's disks rot and fill, but return no read errors. |
| Other sites' pages cannot use the API | `TestGuard` |
| A llama.cpp child that freezes, or dies during a chat, is replaced | `TestAChildLostBetweenChatsIsReplaced`, `TestTheNextChatWorksAfterAFailure`. The storm uses only the synthetic engine. |
| A model published while the seed is away is waited for | `TestAModelPublishedWhileTheSeedIsAwayIsWaitedFor` |
| A donor that leaves hands over first | `TestCleanExitHandsOver`. The storm's donors leave too, but it does not check the handover. |
| Verified chunks of an unfinished slice survive a restart or a power cut | `TestRestartKeepsSlicesAndChunks`, `TestPowerCutAtEveryStep` |
| The headroom is left free | `TestHeadroomCountsWhatIsStillToBeWritten`. The storm sets it to zero. |
| An old catalogue does not make a donor delete a new model | `TestOldCatalogueDoesNotCondemnANewModel` |
| Nobody can pass for another peer, or alter a circuit | `TestAnImpostorIsRefused`, `TestABorrowedCertificateIsRefused`, `TestALyingRelayIsFoundOut` |
| The tracker's page shows no volunteer's address or id, and loads nothing from elsewhere | `TestTheTrackersPageFollowsTheCopies` |

## One machine

Two trackers, a seed, 15 donors, 20 chatters and a visitor each have a network namespace and a small disk. Two volunteers in five are behind real NAT. Four more donors
corrupt, boast, stall and leech. The model has 514 slices of 8 kB, and a chatter has room for a fifth of them. A second model is replaced every 16 s.

Every role is killed, asked to leave, paused, cut off (both ways, inwards, outwards, and in partitions), given a full disk, and restarted with an old, empty, rotten or full
disk or with its clock up to 30 hours off. Chatters' and the seed's files also rot while they run. Most faults last under 4 s, and a tenth 15 to 25 s.

| seed | faults | turns right | that had to fetch | alone | cut short by their chatter's death | wrong | failed without cause | repair | slowest turn |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 513 | 18,776 | 17,512 | 62 | 61 | 0 | 0 | 38 slices in 7.7 s | 29 s |
| 2 | 517 | 21,266 | 19,880 | 54 | 48 | 0 | 0 | 41 slices in 7.8 s | 32 s |
| 1, at `429179e` | 511 | 19,283 | 17,989 | 62 | 52 | 0 | 0 | 26 slices in 11.2 s | 30 s |
| 3, at `ad484e8` | 511 | 21,120 | 19,693 | 58 | 56 | 0 | 0 | 20 slices in 9.8 s | 29 s |
| 4, at `d664e5c` | 514 | 20,228 | 18,882 | 53 | 39 | 0 | 0 | 27 slices in 7.4 s | 25 s |
| 5, at `a024055` | 512 | 19,308 | 18,012 | 57 | 56 | 0 | 0 | 28 slices in 9.3 s | 29 s |
| 6, at `a9a51c0` | 510 | 18,501 | 17,226 | 58 | 56 | 0 | 0 | 50 slices in 10.2 s | 38 s |
| **7, at `340ea4b`** | 509 | 19,303 | 17,979 | 58 | 39 | 0 | 0 | 44 slices in 8.3 s | 30 s |

All eight kept every promise, and so did `make check SEED=2` at `caf3a02`, with 515 faults and 21,010 right turns. The first two ran before the sixth fix below, and spared the dense slices
of a running chatter. The third ran on the first six fixes, and only the last on all of them. In the eight, donors deleted 22,252 slices, and 537 of the trackers' counts were set beside the disks.
Three repeats on seed 4, one on seed 5 and two each on seeds 6 and 7 were refused after a dense slice had rotted, as the table of promises allows.

### It can fail

Each of these was planted with `go build -overlay`, and met a short storm with 15 s of slack.

| promise | the bug | what the checker said |
|---|---|---|
| 1 | `ChunkHashes.Verify` compares no hash | wrong bytes stored, and 1,829 wrong replies |
| 2 | `Exchange.Fetch` gives up after a tenth of its patience | with a patience of 3 s, it gave up after 0.3 s |
| 3 | the library never saves a manifest | alone, no chatter could repeat its last turn |
| 4 | a donor does not read its disk on returning | 15 slices were not back on three disks in 30 s |
| 5 | a tracker does not wait to catch up | it said that it had caught up, and counted 188 slices below three copies |

The last was missed at first. [The journal](../checker-from-outside.md) has that, and the two places where the checker asked for more than is promised.

## Separate machines

The crowd of [forty-machines.yaml](../../scenarios/forty-machines.yaml) ran on 43 virtual machines of two cores: a seed, two trackers, 16 donors and 24 chatters, with a new model of
75 slices of 20 MB. Links were 50/10, 100/25 and 200/200 Mbit/s, with round trips of 40 to 100 ms and **0.5% loss each way**. There was no NAT. Each line is one run,
and the machines' tunnels and processors vary, so take small differences lightly.

| stall, in seconds | first turns, p50 | worst | second turns, p50 | worst |
|---|---|---|---|---|
| the lab, which has no loss (two runs) | 82, 83 | 116, 119 | 9, 9 | 54, 54 |
| machines, as the program first was, on cubic | none done after 200 | | | |
| machines, mended but held to cubic | 8 of 24 done after 265 | | | |
| machines, on BBR | 112 | 152 | 15 | 33 |
| machines, with both mends and the faults below | 132 | 172 | 16 | 34 |
| the same crowd again, on empty disks, with the seed dead | 93 | 140 | 16 | 28 |
| **machines at `d664e5c`, with the faults** | 138 | 167 | 22 | 54 |
| nine of its faster chatters again, at once, on empty disks, with the seed dead | 58 | 83 | 8 | 18 |

The last two lines are from a repeat, in which only the seed had two cores and the rest one. It had no run without faults, and the lab's line is older, so it says nothing new about the gap to the lab.

**Why the machines are a third slower than the lab.** The seed sent as much in both, 2.7 GB, but more slowly: 110 Mbit/s in the first 25 s, of the 200 that the lab's link would
carry. Everybody is then waiting for the seed. Real links also carry headers and retransmissions, 3% of the latter on the seed's busiest connection, and connections start slowly.
There was no run without loss, so we cannot say how much is due to each. [Loss had crippled transfers](packet-loss.md), and without BBR still doubles the wait or worse.

**The faults.** During the crowd a tracker lost power, 14 machines were parted from the rest for 20 s, and donors lost power 20 times, once all 16 together. A power cut dropped
every write that had not been synced. Every slice had three copies after 215 s; then the seed lost power for good.

- All 96 turns were right, and none failed.
- No slice that a donor had finished was missing after a cut (191 sought), and all 2,203 files that were read back had the right bytes.

The repeat at `d664e5c` had the same kinds and number of faults, and one more cut of all 16 donors at its end. Every slice had three copies after 241 s, though at 130 s, in the crowd and just after all donors had lost power,
59 of the 75 had none. The seed sent 3.4 GB.

- All 66 turns were right, and none failed. For the last 18, donors and the nine chatters themselves were the only sources.
- No finished slice was missing after the 36 cuts of donors (500 sought), and all 501 files that were read back had the right bytes.

[The lab's page](../../docs/contributing/lab.md#on-separate-machines) says how to run such a crowd now.

## Bugs found

One gave a wrong answer, and is in bold. Those after the sixth were found by other tests, in the lab or by reading, and not by the storm.

| what happened | why | its test |
|---|---|---|
| A node whose clock was over an hour off could reach nobody. | libp2p's certificates are valid only from an hour ago. | `TestCertificatesSuitAnyClock` |
| `serve` and `donate` would not start on a full disk. | Failing to write a file for other commands was fatal. | `TestRestartOnAFullDisk` |
| A repair took over 30 s instead of 8. | Most likely a stalling witness, which was seen to hold up all of a donor's evictions for 30 s. | `TestSilentWitnessIsPassedOver`, `TestStuckEvictionDelaysARepairOnlySoLong` |
| A chatter that had just answered could not do so offline after a restart. | Its manifest had rotted on disk, and it used the one in memory. | `TestMendRestoresWhatARestartNeeds` |
| `--patience` did not apply to a manifest. | That wait had a constant of its own. | `TestNoReachableHolder` |
| At 0.5% loss a seed used 4% of its link. | It took one connection's rate for the link's. | `TestLossyConnectionsAreAllKeptBusy`, `TestHeldByLoss` |
| A busy tracker hung up on some of a crowd as it joined. | libp2p's QUIC listener drops finished handshakes when 16 are waiting. | `lab/load` |
| A peer whose first UDP packets were a second late could never be punched to. | Its rendezvous fell back to TCP, and stayed there. | `TestAMomentWithoutUDPDoesNotEndPunching` |
| A few slices stayed at three copies, with room for four. | The only room was on their own holders. | `TestRoomOnASlicesOwnHoldersIsNotWasted` |
| A returning donor's rotten copy could count for a moment (found by reading). | Its drop was heard after the check had ended. | `TestCheckWaitsUntilItsDropsAreHeard` |
| A llama.cpp child that froze while idle held the next chat for ever. | Only cancelling had a deadline. | `TestAChildLostBetweenChatsIsReplaced` |
| A model published while the seed was away was called unknown. | A tracker said no without having heard from the seed. | `TestAModelPublishedWhileTheSeedIsAwayIsWaitedFor` |
| A repair at full size took 109 s. | In reruns, [repairs waited](../repair-time.md) on donors behind NAT, for room, and for extra copies. | `TestRepairsGoToDonorsThatReachEveryHolder`, `TestRoomIsMadeWhenRepairsQueueForANewcomer`, `TestARepairDoesNotWaitForAnExtraCopy` |
| A returning donor once counted two slices fetched for one. | Probably it followed a tracker before it had listed its disk, and so was sent an order that crossed its report. | `TestDonorFollowsOnlyOnceItHasListedItsDisk`, `TestOrderThatCrossesAReportMovesNoBytes`; `TestReturningDonorCountsOnlyWhatItHasChecked` reads its orders off the wire. |
| Two lying [pioneers](pioneer.md), on two models, could take all of a seed (found by reading). | Each had 60% of its own. On a simulated link of 500 chunks a second honest chats got none, and now get 200. | `TestPioneersShareOneBudget` |
| A pioneer that acknowledged nothing could idle over half of a seed (likewise). | The others were held back for it. They got 142 to 214 chunks a second, and now get 500. | `TestAPioneerThatNeverAcknowledgesHoldsNobodyBack` |
| One turn of 8,000 failed in `launch-night`. | Prefetching kept the downlink's room from an awaited slice whose many holders were all idle. | `TestAnAwaitedSliceWithManyIdleHoldersIsNotStarvedByPrefetching` |
| A seed whose receipts all came a second late used 3% of a simulated link. | It took the delay for a queue of its own. The test for that had gone with the probe in `9cfbe10`, and its successor had prompt receipts. | `TestASeedFindsItsUplinkThoughEveryReceiptIsLate` |
| Any peer could crash a tracker, by moving to another network and then leaving (found by reading). | QUIC follows a peer to its new address, and the tracker looked for the session's allowance under that one. | `TestAPeerThatMovesToAnotherNetworkCanLeave` |
| A node could hang for ever as it stopped (likewise). | A circuit whose handshake ended at that moment was closed under a lock that closing it needs. | `TestACircuitThatComesTooLateDoesNotBlockClosing` |
| A lying tracker could make a peer hold any number of dials open (likewise). | Each verdict that differed from the last started dials of its own. | `TestAFloodOfVerdictsStartsFewDials` |
| A tracker could stay unaware of a peer's slices, the seed's too, if their model was withdrawn and at once published again (likewise). | The tracker forgot them, but a peer that read both changes between two reports saw none. | `TestAModelThatComesBackIsListedAgain` |
| `--gpu-layers 0` used the GPU all the same (found by reading). | It went to the child as a pointer to zero, which gob delivers as nil, and nil meant "as many as fit". | `TestNothingGoesOnAGPUWhenToldNotTo` |
| With `--gpu-layers`, an integrated GPU could be taken before a discrete one (likewise). | The one with more memory won, and an integrated one counts the machine's. | `TestChooseGPU` |
| A chat failed with `no reachable holder` although it could reach the seed, when only one tracker could not (likewise). | Every lookup for a model went to the same tracker, for as long as that answered promptly. | `TestASeedThatOnlyOneTrackerKnowsIsFound` |
| **A prompt that was not UTF-8 got a different reply from `kestrel run` while `serve` or `donate` was running.** | It went to that process as JSON, which replaces such bytes. | `TestAPromptKeepsItsBytesThroughServe` |
| `status` and `doctor` failed once the invite's trackers were gone, though chats worked. | They ignored the trackers that later catalogues had named. | `TestSecondTrackerCarriesOn` |
| One slice file that could not be read kept all of a donor's copies from counting, for ever, and failed every chat that needed it. | A refused permission or a failed checksum was taken for a passing error. | `TestAFileThatCannotBeReadIsGivenUp` |
| A seed that could not open a model's file said that it was healthy. | Only slices that had failed a read counted as damaged. | `TestOriginCountsAModelWithoutItsFileAsDamaged` |
| A clock that was set back to an earlier month renewed the monthly cap. | Any change of month began a new count. | `TestAClockThatIsSetBackRenewsNothing` |
| `--max-upload 5Mb/s` allowed 40 Mbit/s. It is now refused as ambiguous. | It was read as bytes. | `TestBytesPerS` |
| `demo --dir` overwrote a `synth.gguf` that was already there. | Only its folders were checked for being its own. | `TestDemoLeavesTheUsersModelAlone` |
| A donor could keep up to 512 slices from ever being repaired (found by reading). | It had only to keep saying that it was fetching them for another tracker, and each saying was waited for afresh. | `TestAFalseTakerDelaysARepairOnlySoLong`, `TestAnotherTrackersRepairsAreNotDuplicated` |
| A chat failed with `no reachable holder` when one tracker named only false holders, and another knew the seed (likewise). | Only an answer with no holder at all sent the next lookup elsewhere. | `TestATrackerThatNamesOnlyFalseHoldersIsPassedOver` |
| An audit that crossed an eviction made an honest donor a suspect for a minute (likewise). | The donor's refusal was taken for a wrong answer. | `TestAnAuditThatCrossesAnEvictionDisprovesNothing` |
| A peer could draw answers from a tracker beyond its network's allowance (likewise). | Those that joined a write already under way in the background were not charged. | `TestAnswersThatJoinABackgroundWriteAreCharged` |
| After an old `operator/` was restored, `publish` said that it had published, and the swarm ignored it (found by reading). | Nothing compared the folder's catalogue with the swarm's. | `TestAnOldOperatorsFolderIsNoticedAndMended`, `TestAFolderKnowsWhenItIsBehind` |
| After `serve` crashed, another user of the machine could take its port, and be sent prompts (likewise). | The caller proved who it was, but the listener did not. | `TestAStrangerOnTheHoldersPortIsToldNothing` |
| Other lasting read errors, such as a corrupt file system's, still kept a donor's copies from counting, and a seed went on offering such slices (likewise). | An error that was not on a list was taken for a passing one. Now the list is of those that pass. | `TestAFileThatCannotBeReadIsGivenUp`, `TestOriginWithdrawsASliceThatCannotBeRead` |
| A seed with a damaged `.manifest` or `.files` said that it was healthy (likewise). | Such a model was left out before anything was counted. | `TestASeedWithDamagedRecordsIsNotHealthy` |
| The page sent half of a failed reply along with the next prompt (likewise). | It kept any reply that was not empty. | `TestAFailedTurnLeavesTheConversationAsItWas` |
| `kestrel-lab sim` counted endless stalls for chatters that replace others, crashed on slices over 67 MB, and raised a `--chunk-kib` below 128 in silence (likewise). | It waited for nodes that it never started, and sized chunks by a rule of its own. | `TestChurnBringsReplacements`, `TestChunksAreSizedAsInTheLab` |
| `kestrel pull` failed with `no reachable holder` while it was downloading at full speed, on links under about 270 Mbit/s (found by reading). | Its later batches ran out of patience behind the earlier ones. A second chat could do the same. | `TestAPullThatIsMovingDoesNotRunOutOfPatience`, `TestOnlyAWantThatWaitsItsTurnSharesTheProgressAheadOfIt` |
| After that fix, a silent peer that offered a missing slice put off the failure: 460 s instead of 60, behind 400 s of other downloads (likewise). | Any offer counted, even one that had been asked for in vain. | `TestOnlyAWantThatWaitsItsTurnSharesTheProgressAheadOfIt` |
| A few dead holders could hide a live one for as long as a tracker named them (likewise). | Dials that were still ringing counted as supply. | `TestHoldersThatNeverAnswerADialDoNotHideOneThatWould` |
| A peer that sent junk without the chunks' hashes was never caught, and hid honest holders (likewise). | Chunks that could not be checked were dropped, but counted as delivered. | `TestAPeerThatWithholdsTheHashesDoesNotHideAnHonestHolder` |
| With no tracker, a neighbour that had once refused was not asked again, even as the only holder (likewise). | Only a tracker's word could overrule the doubt. | `TestWithoutTrackersADoubtedNeighbourIsBelievedInNeed` |
| A repair could wait behind extra copies at a busy donor, and a chat's miss behind its own prefetching at a busy seed (likewise). | Asks that the source was passing over left no room for urgent ones. | `TestUnservedAsksOfALowerClassDoNotKeepAnUrgentOneFromItsSource` |
| One peer that claimed to be very late could take all of a seed, or by acknowledging slowly idle a volunteer's uplink (likewise). | Nothing limited its share of the window. | `TestALateClaimDoesNotStarveAChatAtTheSeed`, `TestOneSlowAcknowledgerDoesNotIdleTheUplink` |
| After that, an honest chat that had a source to itself lost half of it to copying (found by reading the fixes). | It was demoted as such a liar is. | `TestALoneChatGoesBeforeRepairButDoesNotStarveIt` |
| A slice that only waited its turn dialled all its holders at once (likewise). | The fix for dead holders took any long wait for a lack of sources. | `TestHoldersThatAnswerAreNotAllDialledAtOnce`, `TestHoldersThatAnswerSlowlyAndLieDoNotHideAnHonestOne` |
| The check for an old `operator/` could refuse every change for good, and any peer could bring that about (likewise). | It compared envelopes, which are not signed, and its advice went in a circle when the seed and the tracker differed. | `TestAFolderKnowsWhenItIsBehind`, `TestAForkedCatalogueIsMended` |
| A clock that had once been years ahead stopped the monthly cap from renewing (likewise). | Only a later month began a new count. An earlier one is now believed after 12 hours of running. | `TestAClockThatWasOnceAheadDoesNotStopRenewal` |
| A slice that the store dropped just as a chunk arrived could be waited for until patience ran out (likewise; never reproduced). | The chunk was booked after the loss had been. | None |

**Still open.** A lying pioneer can take 60% of a seed. A neighbour that delivers some slices, and falsely offers one that nobody has, can put off `no reachable holder` until 60 s after that slice's turn comes. A lying donor counts as a copy until an audit catches it: in a swarm of 17 with a fifth lying and no seed, some slices were still short of three honest copies after five minutes. One that keeps silent about the few slices that it lacks is [seldom caught](../../docs/contributing/tracker.md#liars). Packet loss is mended only for TCP from Linux. A rotten identity key is not among the faults, and neither is rot under a running donor, whose bad copies count until they are read. [SECURITY.md](../../SECURITY.md) lists what else a hostile member can do. A flood of a tracker slows the honest peers in the same network. An old `operator/` does not catch up by itself, and is [noticed](../../docs/guide/recover.md#back-up-and-restore) only if a seed or tracker beside it has heard from the swarm: changes that are made before then, and reach the swarm's version, go unnoticed.
