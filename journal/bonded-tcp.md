# Without UDP, a stream is spread over many TCP connections

**Decision.** An exchange over TCP is a *bond*: it is cut into numbered frames, and each takes whichever of its connections has room. Further connections, its *lanes*, are dialled only while TCP holds the writer below the governor's rate.
A volunteer's lanes share the 148 that QUIC's could have, and may also take the places that its connections leave free. That is [more than the promised 100](bugs/lanes-pass-the-default-limit.md). If the owner has set `max-connections`, they take only free places. This stands.

## The problem

Cubic takes every lost packet for congestion. A connection then gets about 1.2 packets a round trip over the root of the loss: 2 Mbit/s at 1% and 60 ms, and 0.4 at 2% and 220 ms. We ask for BBR, but macOS and Windows lack it, and so does many a Linux.

On the 64 swarms of `kestrel-lab draw --hard --max-gb 10 --seed 1001 --seeds 64`, chats without UDP made three quarters of the sum of the p99s. They got 2 to 8 Mbit/s in all, beside idle seeds. Three swarms had not ended after 900 to 2,200 s.

## What it gains

All figures are p99 excess in seconds on virtual links, from `kestrel-lab run --links virtual --no-profile`, one run each. Any change to the program moves such a figure by 10% or more.

| swarm | before | bonds, 100 lanes | 300 lanes | and lanes that move | as it ships | a perfect swarm |
|---|--:|--:|--:|--:|--:|--:|
| hard-1022 | 2,110 | 76 | 30 | 28 | 29 | 10 |
| hard-1023 | 873 | 102 | | 41 | 40 | 20 |
| hard-1054 | 520 | 21 | 11 | | 11 | 0.2 |
| hard-1060 | 474 | 96 | | 95 | | 9 |
| hard-1008 | 377 | 21 | | 15 | | 0.4 |
| hard-1033 | 80 | 6 | | | | 0.6 |
| hard-1024 | unfinished | 416 | 206 | 121 | **213** | 15 |
| hard-1052 | unfinished | | 172 | 163 | | 28 |
| hard-1059 | unfinished | 114 | 85 | 89 | | 40 |
| a chatter on 100 Mbit/s with 1% of loss, and a seed 30 ms away | 697 | 10 | | | 3 | 0.2 |

The last two columns also have that day's changes to the governor and the scheduler. The rest of hard-1060 is a cache that is too small.
A switch turned bonds off and on in one later build, on swarms that lose nothing at random: hard-1019 went from 65 to 35, hard-1034 from 16 to 11, and hard-1040 from 36 to 25.

These are from Linux's own Cubic on kernel links (`go run ./lab/household no-udp`, with BBR turned off), one run each, with the quota of 300.

| trial | one connection | a bond | bar |
|---|---|---|---|
| ten senders at 0.5% of loss, Mbit/s | 15 | 167 | |
| an uplink of 20 Mbit/s at 0.5%: Mbit/s; ms added to a call at p50 and p95 | 2.8; 1, 1 | 16.1; 11, 24 | 25, 80 |
| the same without loss | 17.3; 7, 11 | 17.0; 8, 12 | 25, 80 |
| a downlink of 100 Mbit/s | 94; 7, 10 | 94; 9, 16 | 25, 80 |
| up through a buffer of 10 ms: Mbit/s; % of a call lost | 16.6; 0 | 16.1; 1.3 | 2 |
| down through it | 92; 0 | **82**; 0.3 | 2 |
| a housemate's upload gets, of 20 Mbit/s | 18.5 | **16.7** | 16 |
| the same with a buffer of 10 ms | 6.4 | 10.5 | |

The three trials with a small buffer vary much. In three more runs with today's quota, the call lost 0.2, 1.0 and **2.0%, which just missed its bar,** where one connection lost nothing in two. The download got 73, 84 and 90 Mbit/s against 93.
The housemate got 2.9, 4.3 and 7.3 Mbit/s against 5.2 and 5.3. Many Cubics keep such a buffer fuller than a few, and lose too little for the governor to notice that it is small.

A pull without UDP also works between this version and ed313c81, in both directions, over one connection.

## The design

| choice | instead of | why |
|---|---|---|
| numbered frames, on whichever lane is free | the strict turns of [QUIC's lanes](fast-links.md) | windows differ threefold from one moment to the next, and turns go at the pace of the slowest |
| the kernel queues one frame on a lane, of 10 ms or two packets | acknowledgements of our own | those would cross the same lossy TCP. Windows has no such limit, and gets a send buffer of 16 frames; that has never been run |
| the first connection carries only probes and short messages | using it as one more lane | probes would measure its queue |
| the writer's waiting shows that TCP holds it back | the kernel's counters | only Linux has those. There the repeats are also reported to the governor |
| lanes grow at most fourfold at a time | the whole shortfall at once | slow start looks like loss, and the first sources would take all |

The middle column was reasoned about, and not built. So was QUIC inside several TCP connections, whose reordering it would take for loss.

## What each part gains by itself

These small swarms have no UDP. *Stops* is one reply from six donors. *Far* is four chatters and eight donors at 300/25 Mbit/s, 55 ms and 1% on each link. *Lossy* is one chatter at 2% and 71 ms, with six donors. Figures are mean excess.

| change | without | with | |
|---|--:|--:|---|
| TCP's repeats are reported to the governor, on *stops* with buffers of 8 ms | 14 to 31 | 12, 13 | kept |
| half of 100 lanes, and twice, on *far* | 42 | 78, 29 | so the quota is what matters most |
| lanes move to where they carry most, on hard-1024 and hard-1052 (p99) | 206, 172 | 110, 136 | kept |
| they go by the square of a lane's rate | 110, 136 | 127, 146 | dropped: no better, and harder on poor paths |
| probes are untimed until the first lanes come, on two seeds of *far* | 26.5, 27.7 | 25.5, 24.2 | kept; on four other small swarms it was level |
| probes that were sent apart and arrive together are untimed, on three seeds of *lossy* | 19.8, 20.5, 20.6 | 17.0, 17.5, 19.0 | kept |
| a shortest timeout of 50 ms, on two seeds of *far* and on *stops* at 1% | 24.0, 28.8, 12.3 | 24.2, 27.2, 9.9 | kept. It needs Linux 6.15 |
| idle lanes stay for 45 s and not 10, on hard-1022 and hard-1059 (p99) | 27.5, 92.7 | 25.5, 85.4 | kept, though within the noise |
| lanes take turns, instead of the oldest free one being used, on *far* | 45.5 | 42.4 | kept, though within the noise |
| a first wish for 12 lanes; wishing for twice the need; over four runs | 73 | 69; 77 | dropped |

Requests can also overtake a batch on a bond, [as over QUIC](interjections.md). That was not measured by itself.

## Wrong guesses

- **We left each bond the lanes that it had got,** and only kept it from taking more than were left. In hard-1024 a chatter then had about 12 lanes to each of 25 peers, while a seed that owed it 8 MB gave twice as much for each lane as most of them.
- **We thought that a connection of their own would make the probes true.** After a loss TCP still holds them up for a round trip. In hard-1052 that made a downlink of 300 Mbit/s pass for one of 11, and the scheduler then thought the chat hardly late.
- **We took 300 lanes to be a small thing for a router.** Closed ones count too, and [refused lanes filled a small table](bugs/refused-lanes-fill-a-small-routers-table.md). It was also more sockets than a volunteer had ever been said to hold.
- **We left a lane that stalls to the scheduler,** which hangs up on a silent peer. [It did not seem silent.](bugs/one-stalled-lane-stops-a-chat.md)

## What it costs

- **The bounds that protect a router cost hard-1024 its last gain:** 213 s where 300 lanes, which could be dialled again in 10 s, gave 121. It has about 220, which can be dialled again in two minutes. The two were not measured apart. Three other swarms did not change.
- **Links are fuller.** The delay added at p95 went from 21 to 29 ms in hard-1023, from 11 to 27 in hard-1022, and from 16 to 31 in hard-1054.
- **A link that is no limit** gives 2.5 Gbit/s where it gave 2.8, for 10% more CPU at the chatter and 24% at the holder (`LAYERS=3 scripts/fast-links.sh no-udp`, medians of three). A frame is copied more often.
- A path without loss gets lanes too, during slow start. On a lone one of 320 ms the excess was 8.5 s, against 8.1.

## What still stands in the way

1. **Cubic.** The rate is in proportion to the lanes. In hard-1024, at 2 to 4% and up to 380 ms, a lane carries 0.2 to 0.5 Mbit/s, so a downlink of 300 would need about a thousand.
2. **No punch crosses TCP,** although a perfect swarm assumes one between cone NATs. In hard-1052 the 14 slowest chatters are behind NAT, and share eight dialable uplinks of 335 Mbit/s in all, which were 85% full. Their 4.7 GB need about 110 s of those.
3. **A stop waits for its unluckiest lane.** Last chunks are over half of the excess in hard-1024 and hard-1059. A frame could be sent again on another lane after two round trips; that was not tried.
4. **A node without UDP loses a second at its start,** and whoever dials it loses another, in trying QUIC first. Nobody tells the dialler.
5. A circuit's legs have no lanes, and got 0.1 to 2 Mbit/s each in hard-1052.
