# When a chat may use a tracker's relay

**Decision.** The tracker decides, since only it knows what a relayed byte displaces. A chat asks it in one datagram for a *spare circuit*. It agrees while its relay and its link have room, and never where a seed shares the link.
A *needed circuit*, for a slice that no seed is going to supply, asks nobody, and ends when a seed is back. This stands (1a99ab2d).

## The problem

One rule opened all circuits: ten seconds without a chunk. It was wrong in both directions. A swarm such as `hard-1027` comes from `kestrel-lab draw --hard --max-gb 10 --seed 1027`, and all runs are `kestrel-lab run --links virtual --no-profile`.

**Too late, where the tracker has a link of its own.** In `hard-1027` the five worst turns were the five chats behind symmetric NAT. They shared the 125 Mbit/s of the only two nodes that could be dialled, so each got a chunk now and then, and none was ever stuck.
Meanwhile holders with 500 and 2,500 Mbit/s idled behind NAT, and so did three relays of 50 Mbit/s. Volunteers' relays cannot help there, since they use the same dialable uplinks. In `hard-1012` one relay filled after 85 s, and the other never.

**Too readily, at a host at home.** With 200 chatters at a host on 10 Mbit/s whose seed was away for 20 s, circuits then took as much of the uplink as the seed did, for the rest of the run. The seed could have sent any of those bytes for the same price, or a first copy instead.

## The rule

- A chat asks when it is 3 s late, its downlink has room, its sources have less idle uplink than that downlink, and a lookup has named a holder of the whole slice that is out of reach and not busy. A stuck slice asks too.
- It asks for one at a time, with gaps of 0.5 to 8 s, which grow until a circuit delivers.
- A tracker agrees below 80% of its cap, or of the rate at which its link was seen to be full. It takes four a second, and one in two seconds from a subnet. An older tracker declines, since the question looks like a call to nobody.
- A seed may talk and never send. So a slice that has had no chunk for 30 s gets a circuit all the same, one in 80 s for a node.
- A relayed holder counts for no more uplink than an unknown one, or one of 2,500 Mbit/s would keep the chat from the seed.
- After 30 s a chat used to dial every candidate. It now leaves out chatters that are only fetching the slice, who are stuck too.

## Results

Each cell is one run's p99 excess and mean, in seconds. Any change of the program moves a p99 by 10% or more. The first trial asked whenever a late chat's downlink had room.
It is the change by itself on b8300b2a. The last column was built on c0098cbd, whose several TCP connections also help the swarms that are marked with a star.

| swarm | b8300b2a | the first trial | with the test of idle uplink | the tracker's share then |
|---|--:|--:|--:|--:|
| `hard-1027`* | 88.9; 19.0 | 39.9; 6.7 | 31.8; 6.5 | 29% |
| `hard-1012` | 106.9; 57.1 | 80.8; 42.4 | 88.6; 47.6 | 29%, from 17% |
| `hard-1002` | 55.2; 36.9 | 54.2; 33.4 | **62.8**; 36.3 | 18% |
| `hard-1040`* | 32.4; 6.2 | 31.8; 6.2 | 25.1; 5.9 | 4% |
| `hard-1046` | 14.2; 7.9 | **20.3**; 7.7 | **16.8**; 7.2 | 2% |
| `hard-1035` | 13.8; 2.2 | 11.9; 2.2 | 11.5; 2.1 | 3% |
| `hard-1058` | 10.3; 6.5 | 10.5; 6.3 | 10.4; 6.2 | 0.2% |
| `hard-1053` | 63.7; 14.8 | **71.1; 23.3** | **136.3; 30.0** | 0.1% |
| `hard-1049` | 9.7; 3.0 | 9.7; 3.0 | | |
| `hard-1009`*, a host at home | 207.2; 50.3 | **222.8**; 48.8 | | |
| `hard-1017`, a host at home | 20.4; 8.3 | 19.0; 8.2 | | |
| `hard-1061`, a host at home | 23.0; 18.6 | 23.8; 18.4 | | |
| `flat-half` | 26.8; 12.8 | 27.4; 13.3 | 25.6; 12.8 | |
| 120 chatters at a host on 8 Mbit/s, whose seed is away for 20 s | 98.0; 93.9 | | 53.1; 49.2 | 0.1%, from 1.9% |
| the same with 200 on 10 Mbit/s | 70.0; 66.8 | **76.1; 73.6** | | |
| 12 chatters with no UDP and no open port, at a tracker on 10 Mbit/s* | 481; 135 | 362; 113 | 381; 111 | |

So the gain is large in a few swarms, and within luck in the rest. `hard-1053` has three chats on lines of 8 down and 0.5 up, and its last run relayed next to nothing, so we take its spread for luck; we did not repeat it.
The last three rows have models of 12 to 14 MB. In the first of them the outage and one copy over the link take 41 s, and in the last the tracker's link needs 118 s; the lab's perfect swarm knows of neither.
The row with 200 chatters was run before the rule's last point, and not again.

The simulation has no spare circuits. There `launch-night --fraction 0.2 --until 200` and three seeds of `walled-holders` give the same figures before and after.

**The cost** is that an operator's trackers use their 50 Mbit/s more often. The cap is unchanged. A lookup names holders that are out of reach only when it has too few others, so a large swarm asks for none.

## What failed

- **Asking whenever a late chat's downlink had room.** The chats of `hard-1053` are held up by their own uplinks, beside an idle seed of 2,500 Mbit/s. They sent 9% of their bytes through trackers for nothing.
- **Judging "short of sources" by asks that wait at a source.** Asks also wait when the asker's acknowledgements are late, so that swarm still relayed 9%. The source's own load tells the two apart.
- **Circuits to chatters that have only a part of the slice.** The relays of `hard-1012` were then full from 12 s instead of 48 s, and nothing was gained: 82.6 against 80.8 s, and 65.2 against 54.2 s in `hard-1002`.
- **Always agreeing.** In a simulation that did so, and did not discount relayed holders, p99 in `walled-holders` doubled. Most of the new wait was for last chunks.
- **A wrong guess:** that `hard-1009`, at three times a perfect swarm, was slow for its NAT. Its three worst chats took downlinks of 100 to 2,500 Mbit/s for 9 to 39, while they were getting less than that. They reckoned themselves a third as late as they were, and every source served them last.

## What still stands in the way

- **Dialable uplink.** In `hard-1012` the seed, the one open chatter and both relays are full from 60 s on.
- **Donors behind symmetric NAT draw on that uplink too.** By `links.csv`, they received 15 to 25 Mbit/s in `hard-1012` and up to about 50 in `hard-1045`, while chats were a minute late and the seeds had 100 and 200. We take those for repairs, which are sure of a quarter of a seed.
  Donors behind cone NAT could have got the same copies from idle volunteers. Placement does not know that, and we did not try it.
- **Circuits are shared by subnet, and not by urgency.** Whoever asks first keeps a share for two minutes, and only the direct sources even that out.
