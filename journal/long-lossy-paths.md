# QUIC on a long path with loss

**Decision.** QUIC's receive windows stay at 2 MiB at first and 24 at most, although they slow one fast source on a long, lossy path. Larger ones gained about a second, and are memory that a stranger can fill. This stands.

## What is lost

One chatter with 100 Mbit/s fetches 132 MB from one seed, on virtual links. These are seconds of excess, one run each.

| path | excess | a perfect swarm |
|---|--:|--:|
| 50 ms | 0.7 | 0.2 |
| and 2% of loss | 1.0 | 0.2 |
| 80 ms, with a buffer of 5 ms | 2.5 | 0.4 |
| 260 ms, with a buffer of 8 ms | 3.6 | 1.4 |
| 320 ms, and 1% | 5.9 | 1.8 |
| 400 ms | 4.1 | 2.3 |

At 400 ms the start takes three round trips, the lookup one, and the dial one. The rest is the climb to the link's rate.

With loss, a log of both governors showed the sender stopping again and again while it owed megabytes, and was allowed far more. What was in flight and what waited behind a gap then added up to the receive window.
Of the thousands of packets in one round trip some are lost twice, so a gap lasts two or three round trips. The library doubles a window only once in that time.

## Options

| | 100 Mbit/s, 320 ms, 1% | 500 Mbit/s, 160 ms, 1%; two seeds | 100 Mbit/s, 400 ms |
|---|--:|--:|--:|
| **as it is** | 6.2 | 5.9, 6.2 | 4.4 |
| a dialled connection begins with half of its subnet's quota ([the patch](archive/window-head-start.patch)) | 4.9 | 5.7, 5.9 | 4.6 |
| that, and a quota of twice the size | 5.0 | 4.4, 4.5 | 4.4 |

The first would let a holder fill 13 MiB without having sent anything useful, and the second doubles what each subnet can hold. A crowd's chats have many sources, each with a window, so we expect less of a gain there. Neither was run on drawn swarms.

## What still stands in the way

**A stop ends with the repeats of its last round trip.** In `hard-1051` (`kestrel-lab draw --hard --max-gb 10 --seed 1051`) slices of 8 MB cross round trips of up to 350 ms at up to 1% of loss, and the p99 excess was 79 s against a perfect swarm's 33. Last chunks took 32 s of it.

Parity packets could save that round trip. But one for every ten would still leave about one gap in the 1,800 packets that are in flight, so it would take an erasure code over all of them, beneath QUIC. Sending each repeat twice would save only the second round trip. Neither was built.
