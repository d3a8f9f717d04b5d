# Tests that fail once in a while

**Decision.** When a test fails once in a while, we make it fail often by starving the machine, and fix the cause. We do not run it again or loosen it.
This stands, and the page lists the causes that we have found.

**The problem.** A suite that fails one run in ten teaches people to run it again. To make rare failures common, we ran the packages over and over for 80 minutes, three to five at a time
on four cores, with the race detector and `GOMAXPROCS=32`. Then we looked for the cause of each.

| what failed | cause | what changed |
|---|---|---|
| `TestLoad` lost peers, in 4 runs of 5 | libp2p's QUIC listener checks certificates in one goroutine, and hangs up when 16 are waiting | quic-go is used directly |
| A cone NAT was taken for a symmetric one | a rendezvous that fell back to TCP stayed there | it keeps trying QUIC |
| The demo never reached four copies | the only room was on the short slices' own holders | [copies shift](placement-policy.md) at any level |
| One of fifty chatters at a home heard no witness, in 4 runs of 72 | the test's router: a bridge changes its MAC address as hosts join, and one flow was tracked without NAT | the address is fixed; none in 64 runs since |
| A call was relayed after a tracker died | the test had not waited for its peers to meet the other | it waits |
| A returning donor counted two slices for one | probably an order that crossed its report; seen once | it follows a tracker only once it has listed its disk. Such an order is no longer counted, which blinded the test, so that now reads the orders off the wire |

Reading found more that had yet to fail: trackers that restarted on a port which the system could hand to somebody else, labs that could draw the same port, and tests that took a signal for instantaneous.

**Left as it is.** `TestLoad` still lost up to five peers to the 15 s limit on silence, in three runs so starved that joining took 28 to 51 s instead of 3.

**A wrong guess.** We took the unheard witness for a slow one, and had peers ask four more times. All went unanswered. The router's `/proc/net/nf_conntrack` then showed a flow that expected its replies at a private address.

## An order before catching up, which was the dead tracker's

On a starved machine, `TestASmallCrowdIsServedAndComesBack` saw a restarted tracker order a copy before it had caught up. **The test was wrong.** It counted the orders that
the crowd read from 2 s after the kill, and a crowd that is kept from running reads the *old* tracker's last orders later than that. Stopping the crowd for 5 to 7 s
across the kill gave 1, 3 and 6 such orders in three runs of three. Nor could the check have caught a real fault, since a donor discards the orders of a tracker that does not call itself ready.

The test now asks whether one and the same status has orders and is not ready, and whether any donor was told to *repair* a slice. Every slice there has eleven copies, so only a tracker with an incomplete
index would do that. With the wait for donors taken out of the tracker, the new check fails.

We also found a weakness in the tracker by reading. Its 25 s of waiting were by the clock, so three stalls of 9 s would have used them up while the reports lay unread. A stall now counts for one second at most.

## A full disk that took minutes to report

`TestChatterOnAFullDisk` once waited four minutes for a chat that should have said "no room" after 20 s. Two faults had met.

1. A chat that finds no room tries again, since another chat may soon let go of some. Its 20 s were counted as a hundred tries, each taken to cost nothing.
2. A chunk of one try could arrive during the next, after its hashes had been dropped for lack of room. That counted against its sender, which was rested for longer each time.
   Only a stored chunk clears the count, and none could be stored. A rested seed is asked only after 3 s, so each try took that long.

We saw the second in 5 of 1,200 tries on a starved machine, and got tries of 3.3 s by starting the seed at four let-downs. Patience is now counted in time, and a source is not blamed just after this node has run out of room. Each has a test.

## On a starved machine

At 0203f11 the whole suite ran on a virtual machine whose host was taking 30 to 50% of the processors. Packages took several times as long as usual, and four tests failed that had passed half an hour before.

- **`TestShortStorm` found promise 3 broken once.** A chatter that was cut off could not repeat a chat that it had had, for lack of one slice. No reply was wrong.
  We reproduced it, and [mended it](rot-under-a-running-chatter.md): the slice had rotted under the running chatter, which had not noticed.

Busy loops beside the tests reproduced only one of the others. What worked was to stop each of a test's processes at random, for up to 2 to 5 s at a time, as a host does when it takes a processor away.

| what failed | how often, starved | cause | what changed |
|---|---|---|---|
| `TestBehindNAT/port_mapping` | 1 run of 4 | The router took over a second to answer, and the seed then did not ask again for 10 minutes. One lost renewal did the same. | It waits 4 s for an answer, and asks again after 1 s, 2 s, 4 s and so on. |
| `TestALargeTrackerDialsBackOnlyThoseThatHaveMoved` | 6 of 35 | A slow handshake put the rendezvous on TCP, where it got its verdict. It then moved to UDP, where a large tracker gives no second one. | The test keeps its rendezvous off TCP. |
| the same, in the product | | A peer behind a cone NAT that took that path stayed "symmetric" for up to 10 minutes. | It asks for a new verdict. A new test covers that path. |
| `TestReturningDonorCountsOnlyWhatItHasChecked` | 3 of 44, and none of 228 since | An order for a new model reached a donor before the manifest. The donor declined it, but its reports left out models that it did not know. The tracker waited 10 minutes, with the slice a copy short. | A failure is reported for any model that the tracker lists. |
| `TestASmallCrowdIsServedAndComesBack` | 5 of 6, on half a core | The crowd was the test's own program, 200 peers under the race detector. It needed 1.5 cores to join, and on less it really was silent: on half a core it finished no lookup in the 2 s that are measured, and on a quarter its donors missed their audits. | The crowd is the built program, so the race detector no longer watches its own code. None of 8 runs failed, on a half and a quarter of a core. |
| `TestWipedTrackerCatchesUpBeforeItActs` | once, in the whole suite | It waited for five established donors and a slice with two copies. The fifth is established only by an order, so that holds for a moment, and only *after* the tracker has caught up. | It waits for four and a newcomer, which holds all through the catching up. It still fails if the tracker orders too soon. |
| `TestSilentWitnessIsPassedOver` | 1 of 190 | It counted the stopped tracker's last audit, which was still on its way, as a second question from the donor. | It counts only the donor's. On a far more starved machine it once failed because the first had not arrived within 2 s. That is left as it is. |

**A tracker that is behind no longer blames the silent.** Restarted trackers on virtual machines had suspected honest donors too. An audit that goes unanswered while the tracker is catching up, or while
a tick is a second late, is now repeated. That shares the limit of eight with audits that cross an eviction, so a liar cannot hide behind it for long. We chose not to excuse silence whenever
many donors are silent, because a few established liars in a small swarm could then cover for each other.

**Wrong guesses.** We blamed the small crowd's failure on the tracker alone, but with only that mend the test still failed two runs of three. And no late verdict overwrote the address that the large tracker's test had planted.

None of these tests was loosened. `make test` now tests six packages at a time, where it had tested one for each core.

## Before the third round landed

Two runs of CI had each failed on one test. We read every test that drives real processes or real time, and then ran the suite on machines that were several times overloaded.

| what failed | cause | what changed |
|---|---|---|
| `TestThePublicPage` found no "disk still needed" | **The product was wrong.** The figure summed the indexed models, and a model is indexed only once its manifest arrives. The page said that a model had too few copies and that no disk was needed, and cached that for 2 s. | The figure takes the sizes from the catalogue. |
| the same | The seed announced a catalogue before it had added the manifests. The tracker asked at once, got nothing, and waited half a second to ask again. | The seed takes both in one step. |
| the same | The tests' wait for the manifest looked for an empty histogram, which no status has had since a296e9d. So the test killed the tracker in that half second. Most tests in `test` begin with that wait. | The wait reads the tracker's disk. |
| `TestTheWindowsReleaseUnderWine`, with "fork/exec: Internal error" | Linux puts a process's heap anywhere in a gigabyte. Wine must map a page at 0x7ffe0000, inside that range, and Debian's Wine 8 has no preloader to reserve it. A heap of 132 kB covers it about once in 8,000 starts. | The test runs Wine under `setarch --addr-no-randomize`. |
| `TestADraftLeavesNoTrace` saw no draft | The engine times each draft, and pauses drafts for 64 tokens after one that cost 16 times its wait. A process that loses its core in the first draft does that. In three of the models, a first draft that lasts one layer guesses nothing. | Such a draft is recognised by its asking twice for the same expert. |
| `TestSurveysAndQueriesShareNothing`, in 14 runs of 120 | While orders are being written to a peer, the socket's goroutine leaves the rest of its request to the session's own. The test threw that rest away. | The test handles it. None of 200 runs has failed since. |
| `TestShortStorm`, in 2 runs of 3 | A tracker named no holder to the attackers, as one that has just restarted does. One attack drew from the empty list, and its panic ended the storm. | Such attackers report that they reached nobody. Four storms at once then passed. |

**How we knew about Wine.** Chance would not show it: 6,000 starts and 12 runs of the engine's tests all passed. So a preloaded library restarted the child until its heap lay where we wanted.
Six other ranges near that page did no harm. With the heap at 0x7ffc1000, `CreateProcess` failed with error 1359, which is "Internal error". Load had nothing to do with it.
Wine had failed two other times. The disk was full for one, and the other's message was not kept, so we cannot say that this was its cause too.

**How we knew about the draft.** A sleep of 4 s in the first draft left no guess in the model that had failed, and in two others. One stall also costs a real reply its drafts for 64 tokens. We left that, since a machine that stalls has little time to spare for them.

Reading found more that had yet to fail:

- The recorded folders name port 24155, which was among those that `loopback.FreeAddr` holds as reservations. Each of its calls had two chances in 7,000 of keeping that swarm from starting. The reservations now begin at 25000.
- A test that fetching had stopped counted files by their final names, which wait for a sync. It now asks the node.
- One test slept 2 s for a total to be updated, one compared a changing folder with a list that it had read once, and one could see the temporary file of the traffic count.

**Wrong guesses.** The failed page's log ended with a newer catalogue, so we first suspected that one. It came six seconds after the failure, from a later step of the test.
We also expected short time-outs to be the main danger. But with each process stopped at random for up to 1 or 1.5 s, nine packages of real processes and sockets failed only one test.
That test freezes a donor, which our own tool had most likely woken.

**The tally.** We ran `make test` six times with `GOMAXPROCS=32`, on 18 cores that had other work too. Three runs passed, among them the only one that had every fix. One failed on the draft, and two on the attackers' panic.
The panic was in new code, and so was the test that failed one run in eight, which the whole suite never caught. So run a new test a hundred times before it lands:

    go test -race -cpu 32 -count=100 -run NAME ./PACKAGE

## Before the fourth round landed

| test | cause | what changed |
|---|---|---|
| `TestEachAddressFamily` | The test was wrong. A plain dial over IPv6 can pass through the punch's hole, and counts as direct. It failed so in 5 runs of 8 when the seed's IPv4 packets were held for 1.5 s. | It passes with a punched path, or with direct ones to both peers. Our first mend asked for one path of either kind, forgot the other chatter, and failed whenever both were connected. |
| `TestASeedWithNoLimitShowsItsUpload` | It needed a pull to fall within one heartbeat, which a busy machine may never manage (read). | It adds up the heartbeats of one pull, and keeps its bounds. |
| `TestShortStorm` | It halved three disks, and demanded three copies even if the last copies of retired versions left no room for them (read). | The operator runs `discard` first, but only if the census shows that they cannot fit. |
| `make known` | Two scripts ran out of time in their set-up, on overloaded cores. | Such a script is named as skipped. One that fails in any other way still fails. |
| `TestSlicesThatRotUnderALoadedModelAreNeverUsed` | It listed an unfinished slice, which got its final name before the test opened it. | It damages the file under either name. |
| `TestAConversationFromAGapInTheRecordDoesNotChangeVersions` | Its backup of a running chatter listed a temporary file, which was renamed before it was read. | The backup begins again. |

Two more tests failed once on 56a64e4b, with eight times as many runnable threads as cores, and are unchanged. `TestAPeerThatIsSendingALongFrameHearsFromTheTracker` had its connection reset after 1.5 s, for no known reason.
`TestGapsInQUICStreamsHoldLittleOfARealNodesMemory` measured 8 MiB at a seed where it allows 7.5, although the bytes behind gaps were within their limit.

## After two landings that one test each had stopped

We made about 7,000 runs of tests, singly or by package, and the open bugs' scripts 378 times, on six crowded cores. Most had pauses of up to 128 ms at random locks, selects and file calls, from a patched Go runtime.
Some ran beside a program that took ephemeral ports in turn, as other tests do.

| test | how often | cause | what changed |
|---|---|---|---|
| `TestBatchedDatagramsAreLostOneByOne` | 3 of 18, beside its own copies | The kernel acts on a new cable's carrier in the background. Until then ARP goes unanswered, and only the last eight batches wait for it. | `netns` hands out a host once its cable runs. Its new test failed 4 of 30 runs before, and none of 60 after. |
| `TestTrackerAndKeyChangeWithoutANewInvite` | once | **The product was wrong.** A tracker's session could still be saving to the library after its node had closed (read). Any test that ends just after a publication could meet that. | The library closes with its node. |
| `TestAForcedDonorPassesAuditsAndAnInterruptionLeavesNoMarks` | 2 of 60 | The test's hook ran twice at once, and the first call ended the test during the second's audit. | The calls take turns. None of 150 runs has failed since. |
| `refused-change-from-a-spare-stops-a-model` | once | The script read the tracker's catalogue before there was one. | It waits. |
| `TestAPrivateChatStaysPrivate` | once | **The product was wrong.** A guess that was under way when a public chat ended left an unfinished file, which counted as private. | It no longer does. |
| `TestTheSeedAnnouncesNoReplacementWhoseFileIsAway` | once | **The product was wrong.** The seed read the folder between two of a command's writes, and took it for a restored one. | A folder that is being saved is not taken for one. |

**A wrong guess.** We expected the pauses to expose races. None of these needed them. Plain repeats of one cheap test did more for each second of CPU: a test that fails 3% of its runs passes most runs of its whole package.

**Left as they are.**

- Chats in `test/nat` ran out of their minute in four runs, at a load of 200 to 280 on 32 cores. By itself the relayed one took 14 to 18 s, with its set-up.
- `TestEveryoneEvictingAtOnceLeavesTheFloor` once kept fourth copies at that load, probably since a witness that is 2 s late is not asked for a minute.
- Three tests of donors found no path to a witness, in one run with only 4,000 ephemeral ports. A dial-back had probably failed.
- A `serve` that begins to donate closes its page's port and opens it again. With port 0 another test can take it meanwhile. That happened once with 4,000 ports, and not with the usual range.
