# Packet loss

**Decision.** Nodes asked Linux for BBR, and did not count lossy connections against the upload window.
This no longer stands: [one governor over QUIC](../one-governor.md) replaced both, and BBR is asked for only where weights must go over TCP.

**The problem.** On 43 separate machines with 0.5% loss and cubic, the usual congestion control, a flash crowd that takes two minutes in the lab had not finished one
turn after 200 s. The seed had a 200 Mbit/s link and sent 7. The lab has no loss, and had shown nothing.

**Why.** We knew that one such connection carries about 3 Mbit/s, and guessed that forty of them would make up for it. But `ss` on the seed showed only four of
its forty sending. The uplink has one window over all connections, sized by the rate that it measures, and gives it to whoever ranks first. It took one
connection's rate for the link's, and shrank to a few chunks, which a few connections then held.

| tried, one run each | the seed's rate | stall of first turns, p50 and worst |
|---|---|---|
| nothing | 7 Mbit/s | none done after 200 s, with a quarter fetched |
| flights on lossy connections do not count against the window; still cubic | 95 Mbit/s | 8 of 24 done after 265 s, at 238 to 246 s; the rest had nearly all |
| ask for BBR on each socket | 110 Mbit/s by the 25th second | 112 s, 152 s |
| the lab, without loss | | 82 s, 116 s |

**We kept both.** BBR is the cure, but Linux gives it to an ordinary user only where its module is loaded, and other systems not at all. The other is for Linux without it.
A connection counts as lossy when the kernel says that it has retransmitted, that its window is under 64 packets, and that its round trip is near its least: then no queue
stands anywhere, and more connections will carry more. Once the uplink fills, round trips grow and the window rules again. Emulated links never look lossy.

**Left undone.** Uploads from macOS and Windows, and those over QUIC, which is every punched path, have neither. They need a sign of loss that does not come from Linux.

**Since then** [one governor over QUIC](../one-governor.md) has replaced both mends, on every system. BBR is still asked for where weights have to go over TCP.
