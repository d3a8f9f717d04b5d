# When one of six trackers dies and comes back

**Decision.** A tracker that is catching up does not race one that has caught up, and a donor's voucher is renewed at its next audit. Both stand.
**The bar is still missed.** It asks for no failed lookup, and a p99 under 50 ms within 30 s. Our one run since was far worse than the one before, and was overloaded before the kill.

## The problem

In [the run at 520ac10](datagram-sessions.md#the-bars), 32 lookups failed after the restart, and p99 was back only 85 s after the kill. We read the code for causes, and wrote a test for each that fails without its fix.

| cause | fix | what it gains by itself |
|---|---|---|
| A lookup that was 200 ms late went to a second tracker too. An empty one answers first, and names no holder. The late tracker was then ranked below the empty one. | A tracker that is catching up is asked only if no other can be, or if the other's answer is 2 s overdue (732ed226). | In the run below, none of 659 sampled failures was an empty answer. |
| When the donors' tracker died, and again when it was back, 18,750 donors got new vouchers within one heartbeat. Each showed its own to every tracker, whose reader checked the signature. | A voucher is renewed at the donor's next audit, and is checked on another goroutine (9260ad8b). | In the 30 s after the kill, a tracker got 27 to 230 `Hello` messages a second. The old rule would have sent it 3,750. |
| After a restart every donor's audit is due, and the list was sorted under the lock in every tick. | Queries are answered meanwhile (9d9c66ec). | The choice took up to 155 ms at a time, and up to a fifth of the restarted tracker's time. |

A lookup now waits up to 2 s, once, if its only tracker that had caught up has just died.

## The run

It was at 30eed720, with counters added. As before, each tracker had a virtual machine of 4 cores, and 150,000 peers had 40 machines of 2 cores, behind tunnels, and joined in 180 s.
The first tracker was killed 40 s after that, and restarted 40 s later. One of the crowd's machines ran out of CPU before the kill and fell silent, so the figures are given with and without it.

| 16,000 lookups a second | p50 | p99 | failed | p99 without that machine | failed |
|---|---|---|---|---|---|
| the 25 s before the kill | 12 ms | 9,435 ms | 3,762 | 339 ms | 0 |
| the 30 s after | 11 ms | 705 ms | 2,541 | 382 ms | 3 |
| the next 10 s | 17 ms | 859 ms | 435 | 859 ms | 435 |
| the 30 s after the restart | 34 ms | 1,935 ms | 2,652 | 1,935 ms | 2,652 |
| the next 25 s | 15 ms | 1,007 ms | 4 | 1,007 ms | 4 |

The restarted tracker had caught up after 37 s, and had ordered nothing. No tracker used more than 706 MB.

**The trackers had no slack.** Each used 1.0 to 1.9 cores, and with the tunnel its machine was only a quarter or a third idle. Three of them were dropping packets before the kill, and some peers were still joining.
The machines also differed: the same choice of audits took 11 ms on one and 56 ms on another. The slow one lost a core to other guests from about 33 s after the kill, and then read 13,000 packets a second, where it was sent over 30,000.
That is when lookups began to fail. We take those for its chatters whose other tracker was the dead one.

We cannot say how much of the difference from the earlier run is the machines, because we could not afford the old code on the same ones.

## All on one machine: it does not fit

We also tried the six trackers and their 150,000 peers on one idle machine of 32 cores, at 76b28b73, with 14 cores for the trackers. Up to 100,000 peers, p99 stayed under 45 ms. By 110,000 it was rising, and soon the machine was full,
each tracker used over 2 cores and 1.2 GB, and two of the crowd's processes were killed, probably for lack of memory. Lookups failed in thousands before the kill, and had not recovered when we stopped.
The crowd was starved too, so this does not measure the bar. But we have not shown that the trackers were not at fault, and it confirms that six of them cost far more for each peer than one does.

## What to try next

- **Donors all ask the same tracker about a model,** so that one had 4,400 lookups a second where the others had 2,400. Choosing by slice would spread them, and the tracker would still know who is fetching each.
- **Every tracker audits every donor,** which is 156 TLS handshakes a second, and hears 3,750 heartbeats and all the news from them. More trackers do not lessen that.
- **A chatter whose only live tracker is overloaded** takes a spare at once only when that one has been silent for 15 s. Its lookups fail from 2 s on.
