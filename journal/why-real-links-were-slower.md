# Why real links were slower than emulated ones

**Decision.** We traced the gap between real and emulated links to the transport, and chose to fix it there.
This stands: the fix is [the governor](one-governor.md), and [calibrated links](calibrated-links.md) model what remains.

## The problem

At a123d0f, stalls on kernel links were 38 to 63% longer than on emulated ones. On 52 separate machines first turns' median excess was 55 s where the lab said 30,
and the seed sent 127 to 151 Mbit/s of 183 while everybody waited. [An earlier search](archive/links-against-the-kernel.md) had changed one thing at a time on `true-size`, and found no cause.

## How we found it

Two things were different this time. Kernel links now count their rates in payload, which took 4.6% out of the gap. And we ran `forty-machines` at `scale: 1`, whose downlinks
are slower and whose gap is far larger than `true-size`'s noise. It shows on one machine what the 52 did. Each row is one run of a123d0f's program with seed 101, on a virtual machine
of 8 cores, with a throw-away patch. Rates are means over the second half of the first turns, in Mbit/s.

| links | first turns' excess, median | second turns', worst | mean excess | the seed's 200 | a volunteer's 200 | a volunteer's 25 |
|---|---|---|---|---|---|---|
| emulated | 17.2 | 10.3 | 11.1 | 172 | 131 | 17 |
| kernel | 48.3 | 31.4 | 26.9 | 149 | 80 | 12 |
| kernel, small packets skip the queues | 37.2 | 22.6 | 21.5 | 139 | 101 | 15 |
| kernel, no ramp (a first window of 200 packets, kept through pauses) | 32.3 | 20.1 | 18.5 | 180 | 100 | 13 |
| kernel, both | 31.7 | 10.5 | 17.6 | 183 | 103 | 15 |

Then we logged the seed's upload window every second on `true-size`, seed 102:

| | sent, Mbit/s | believed capacity | window, chunks | a batch took | peers asking | the link's queue |
|---|---|---|---|---|---|---|
| kernel, at 10 s | about 190 | about 190 | about 25 | 0.3 to 0.5 s | 8 | up to 90 ms |
| kernel, at 90 s | 120 | 127 | 12 to 17 | 0.3 to 1.1 s | 24 | empty |
| emulated (seed 101), throughout | 200 | 200 | 23 | 0.25 to 0.5 s | 11 to 24 | has none |

## The cause

**The upload window was the limit, and it was sized by the rate that it had itself allowed.** It held two round trips and 0.1 s of the measured capacity: two or three batches of 2 MB.
Each batch went to another peer, over a connection that had been idle. An emulated connection has its whole share at once. A real one needs about seven round trips to reach 2 MB,
and its acknowledgements and receipts wait behind the receiver's own uploads. So a batch took twice as long, the rate fell to the window over that time, the capacity was measured anew from that rate, and the window shrank again.
Volunteers did the same, which is why second turns, which need little from the seed, were slow too.

The ramp and the queues together explain three fifths of the gap in mean excess. We did not trace the rest. Cubic's memory of an old loss, which our patch left in, is the likely part.

## The wrong guess

If the window is too small, make it larger: we held the seed's at 0.8 s. It then sent 195 to 199 Mbit/s, and `true-size` got much worse on both seeds. p99 excess went from 93 to 146 s, and
seed repeats from 1.55 to 1.97. Bytes that have been handed to the network can no longer be put in order, and the order is worth more than the idle time.

## What follows

- A sender should take the next chunk when its transport has drained the last, and not size a window by its own past rate.
- It should commit little to each connection, and keep several busy, so that one slow receiver cannot idle the link.
- The transport should give an idle connection its share at once, and keep the router's queue short. Pacing the whole node does both.
