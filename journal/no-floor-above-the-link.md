# No floor is above the link

**Decision.** An uplink's lowest rate, its target queue, its bursts and its probes all follow what the link has delivered, and a first upload grows only as it is acknowledged.
A capacity that was only a guess is dropped at the first standing queue, and one that goes untested is forgotten. This stands.

## The problem

Twelve first chats on lines of 8 Mbit/s down and 0.5 up, with buffers of 1 s, beside a seed of 100 Mbit/s, had a p99 excess of 569 s on virtual links. A perfect swarm has 0.8.
[The bug's page](bugs/thin-uplinks-starve-their-own-chats.md) blamed the floor of 0.6 Mbit/s. We logged the governor's beliefs five times a second beside the true queues, and the floor was one of several causes in a row.

| what the log showed | the rule now |
|---|---|
| The floor was above the link, a packet took 20 ms against a target of 6, and probes took a fifth of the line. | The floor is at most a quarter of the highest rate that was acknowledged in a second. The target is at least one packet's time, a burst is one packet, and probes get 2.5% of the line. |
| The first upload sent a whole chunk at 10 Mbit/s, before any probe could come back. | A connection keeps in flight at most four times what the uplink has delivered in a round trip. |
| Behind a full buffer, the drain that is worked out from the bytes sent swung up to ten times the link. | Behind a long queue it is at most the acknowledged rate. |
| The first guesses of 10 and 50 Mbit/s took up to 25 s to average away. | A standing queue, or heavy loss, replaces a capacity that the link has never come near. |
| The queue read 0 while it was 800 ms. The lowest reading was the oldest, having waited in a peer's uplink too. | Queues on the way back count towards a reading's age. |
| Peers that were first probed behind a full queue took it for their round trip. | A peer that is much nearer than all the probed ones becomes one of them. For their first 10 s, far ones do not overrule its long queue. A thin uplink's dip lasts for 40 packets. |
| Thin peers' own queues passed for the downlink's. It was then believed to have 1 Mbit/s of 8, and the scheduler asked for too little to find out. | Such readings count for less, a brief queue at a light load is ignored, and a lowered capacity that goes untested returns to the usual one. If that proves wrong once, it is not tried again. |
| A source that advertised 0.5 Mbit/s was still expected at 48, and never below a chunk a second. | It is expected no faster than it says. |
| Chats waited for thin sources beside an idle seed. | `thinSources` spares them while quicker ones fill the downlink, and a chunk is then moved from one for any gain. |
| A node that had not uploaded yet was taken for 48 Mbit/s. | A line with a slow downlink advertises an eighth of that, until its uplink is measured. |
| Ten connections wrote at once on 0.256 Mbit/s, and each repeated its lost packets by itself. | Below 1.4 Mbit/s, a node serves one peer at a time while it fetches for itself. |

## What each step gains

The swarm is twelve chatters that arrive within 5 s for a model of 36 MB, with `kestrel-lab run FILE --links virtual --no-profile`. Each cell has the p99 and the mean excess of one run, in seconds.
Each row adds to the one above, and the later ones also have other changes of the same day beneath them. Runs differ by a fifth or more.

| | 8 down, 0.5 up | another seed | 16 and 1 | 20 chatters on 4 and 0.256 |
|---|---|---|---|---|
| a perfect swarm's p99 | 0.8 | 0.8 | 9.8 | 0.8 |
| before | 569, 400 | | 28, 19 | 17 failed |
| floor, target, bursts and probes | 111, 62 | | 47, 20 | 13 failed |
| the first upload's window, and dropping the first guess | 72, 35 | | 20, 17 | |
| the age of readings | 130, 38 | 113, 42 | | |
| the acknowledged drain, and sources no faster than they say | 30, 19 | 35, 20 | 16, 14 | |
| a downlink that is not talked down | 26, 15 | 42, 20 | 17, 14 | 238 |
| sparing thin sources, and a floor of a quarter instead of a half | 15, 11 | 19, 14 | 17, 14 | |
| the nearest peer is probed | 16, 10 | 20, 13 | 15, 13 | 79, 44 |
| an eighth of the downlink, and a shallower cut | 13, 10 | 12, 9 | 16, 12 | 142, 41 |
| the same, without moving chunks for any gain | 18, 11 | 14, 10 | 19, 13 | |
| longer dips | 11, 9 | | 15, 12 | 149, 38 |
| one peer at a time | 11, 8 | | 15, 11 | 45, 28 |
| **as it ships** | **12, 8** | | | **35, 25** |

The row for the age of readings shows no gain. It stays because the log showed the fault directly.

The changes landed in two parts, and each was run beside the program before it. The swarms are from `kestrel-lab draw --hard --max-gb 10 --seed N`.

| | before the first | after it | before the second | after it |
|---|---|---|---|---|
| `hard-1053`, mostly 8/0.5 with deep buffers | 64, 14.8 | 36, 7.2 | 25, 5.6 | 22, 5.0 |
| `hard-1048`, mostly 8/0.5 with 11 ms | 57, 13.7 | **71, 19.0** | 53, 13.3 | 31, 6.8 |
| `hard-1034`, mostly 16/1 without UDP | 47, 21.3 | 18, 13.2 | 12.7, 9.3 | 11.5, 8.7 |
| `hard-1031` | 21, 2.6 | 8.7, 1.3 | | |
| `hard-1058` | 10.3, 6.5 | 7.7, 5.5 | 7.2, 5.8 | 7.0, 5.2 |
| `hard-1043` | 15.6, 3.7 | **19.3, 4.1** | | |
| `hard-1015` | 11.3, 6.5 | **13.6, 7.2** | 7.3, 4.5 | 7.4, 4.5 |
| `hard-1011` | | | 14.1, 2.3 | 15.2, 2.2 |
| `hard-1002`, `1012`, `1017`, `1042` together | 206, 106 | 196, 104 | | |
| `flat-half` | 26.8, 12.8 | 24.9, 13.0 | 23.0, 12.5 | 22.7, 12.2 |
| its added delay at p95, ms | 27.1 | 26.2 | 27.2 | 27.1 |

Some runs of the first part are of builds shortly before the one that landed. Those of the second part, but for `hard-1048` and `flat-half`, also had the short batches below.
On real packets the bug's script answered all twenty chats within 83 s, as fast as `--private` had.

## Two changes for shallow buffers

On a downlink of 8 Mbit/s with 11 ms of buffer, no queue ever looks long. The first guess stayed for 4 to 16 s, every source seemed late, and 8% of the chunks came twice. Heavy loss now drops the guess, and sources send such a downlink single packets.
Four chatters on such lines, with 80 s to download from eight donors, went from a mean excess of 12 s to between 6.5 and 10. At 16 Mbit/s with 6.5 ms and round trips of about 250 ms, it stayed near 13.

A buffer now counts as deep only from 25 ms, and no longer from 15. Behind 20 ms, a housemate's upload got 15.8 to 18.7 Mbit/s of 20 over ten seeds of the governor's test network, and now gets 19.2 in each.

## What failed, and wrong guesses

- **Letting chats always ask the seed** changed nothing while the governor was still blind (97 and 89 s).
- **A floor of half the link.** TCP's acknowledgements are not counted, and took 0.4 Mbit/s of 1.
- **The same floor for the downlink, with allowances from 24 kbit/s.** Two chatters on 0.3 Mbit/s went from an excess of 100 s to 530, and one failed. A source that sends under 0.5 Mbit/s does not count as sending, so it was held to an eighth of the link. That must change first.
- **Not moving chunks from a source that is sending, while the downlink is full.** On six runs it changed nothing. Without the last condition it left 46 chunks at a source of half the speed.
- **Short batches for slow connections.** They were never measured alone, and drafts then spared fewer stops than `TestDraftsSpareRepliesMostOfTheirStops` asks.
- **Returning to the usual capacity without limit.** A link that had really fallen from 300 Mbit/s to 0.5 was flooded after every pause.
- **Lowering a thin uplink at any heavy loss.** Two networks that acknowledged a tenth of their packets left honest peers 0.04 Mbit/s of 3. Now only the loss that all connections share counts, and they get 1.2 or more.
- **A train of packets at the start,** to measure the uplink before anybody asks. It was not built: a shaper's burst or a buffer of one packet defeats it, so all of the above would still be needed.

## What stands in the way

- **Handshakes are not paced.** A new node's twenty handshakes fill 0.256 Mbit/s for 10 s, and 0.5 for 3. The first swarm's added delay is still 650 ms at p95.
- **50 down and 0.1 up.** No chat fails now, where 10 of 12 did, but the excess is 310 s against 21. The download's own acknowledgements need more than the line has.
- **A downlink of 0.3 Mbit/s** still takes 1.8 times its floor. Its lowest rate is 1 Mbit/s, and each source's 0.1.
- **A donor learns that its uplink is thin only by uploading,** so each costs one chat a few seconds.
- **A fast uplink still climbs from 10 Mbit/s,** and its first upload now waits a round trip or two for acknowledgements.
- **A node whose housemate has been uploading since before its own first upload** never sees its link's rate. It yields to about 0.15 Mbit/s instead of 0.6, until the housemate pauses. This is reasoned, and not measured.
