# A cheap guest

**Decision.** A busy node sends and reads on one beat of 5 ms, keeps its UDP socket from Go's poller, and runs on one processor while its load is light.
A gigabyte now costs half of the CPU to fetch, and under a third to serve. This stands.

## The problem

A volunteer's CPU is also the one that runs the model. At 55b2be3 a gigabyte over the real transport cost 24 s to fetch and 63 s to serve. The cause was wake-ups: serving took
2.3 million context switches for a gigabyte, or three for each packet. Go's poller woke a thread for every packet that came or went. Each system call woke the runtime's monitor thread.
Each hand-over between goroutines woke another processor, which found nothing to do.

## The options

The figures are from `go test -run - -bench CPUForAGigabyte -benchtime 1x ./test`, which `make bench` includes. A chatter pulls from four holders of 25 Mbit/s, between network namespaces.
All rows ran on one virtual machine of 4 cores, whose host was busy. The first and the fourth ran alternately.

| | CPU s for a GB fetched | served | thousands of switches, fetched | served |
|---|---|---|--:|--:|
| 55b2be3 | 23.6, 24.8, 25.9 | 63.2, 64.8, 68.0 | 570 | 2,300 |
| one processor alone (55b2be3 with `GOMAXPROCS=1`) | 16.0, 17.3 | 42.1, 43.6 | 430 | 1,660 |
| the beat and the quiet socket alone (08db0d4; measured with `GOMAXPROCS=4`) | 14.1, 14.5 | 24.8, 26.4 | 155 | 565 |
| **both** (c95e7b6; measured just after f0547fa) | **11.1, 11.3, 11.8** | **18.3, 19.0, 19.7** | 53 | 209 |
| the bar | 12 | 20 | | |

At 2b849f4, with the lower target that is described below, three more runs took 10.3 to 11.0 s and 17.3 to 18.2 s. On a quieter host, 55b2be3 took 22.8 and 54.1 s, and dddeee0 took 10.3 and 13.2 s. On a machine with more work than cores, dddeee0 took 13.9 and 24.7 s, which misses the bar.

**The roofline.** Encrypting, hashing, the disk and the kernel's own work on packets cannot be avoided. By a profile they take about 3 s for a gigabyte fetched, and 4.5 s for one served.
Most of the rest is QUIC's work on each packet when fetching, and the 200 beats a second when serving. A longer beat would save more, and would make longer queues.

## What it cost the household

The beat had two faults, which `make household` showed and d2b6464 fixed. Each cell is one run, and the columns ran on two machines.

| | dddeee0 | with the fixes | bar |
|---|---|---|---|
| added to a call while uploading to one peer, p50 | 14.1 ms | 10.3 | 25 |
| the same when the link halves, p95 | 89 ms | 46 | 80 |
| of an uplink of 20 Mbit/s with a 10 ms buffer | 17.8 | 18.3 | 18 |

- **A probe that leaves on the beat is always just ahead of a burst.** It saw too short a queue, so the real one stood 2.5 ms above its target. Ticks now fall between the beats, which costs a tenth more switches.
- **A beat's burst can overflow a shallow buffer and leave it empty.** No queue was seen, so the buffer was not known to be shallow. Heavy loss now shortens the bursts by itself.

We take the first two rows for the first fix's doing, and the last for the second's, but did not run the two apart with real packets.

A call pays both queues while a node downloads and uploads. That came to 26 to 29 ms against a bar of 25, and to 25 to 29 ms at 55b2be3. So the downlink's target fell from 12 ms to 10.
It is now 22.9, 23.9 and 23.9 ms, and downloads are as fast as before. One run of four from a lone sender got 88 Mbit/s in place of 93. The p95 of that trial is unsteady, and was 37, 56 and 80 ms against a bar of 80.

Two more bars were missed for a while, because [a fast uplink filled 0.4 s later](filling-a-fast-uplink.md), which was not the beat's doing.
One is still missed, as it was before: [a housemate's upload behind a shallow buffer](what-real-links-still-lost.md#a-housemates-upload-behind-a-shallow-buffer).
On a host that loses time, the bars for shallow buffers and for a first slice are missed now and then, by 55b2be3 as well.
