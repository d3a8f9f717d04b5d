# Learning a link's speed early, and remembering it

**Decision.** A node remembers the rates at which its link was last full, and goes by them until its governor has measured again (79217c2). It does not test an idle link: we built that, and it gained 1% (2d94cb1). Both decisions stand.

## The problem

A node learns its link's speed only by filling it. A fast uplink that is not known to be fast is asked for little, so on `launch-small` a fast chatter took about 5 s to find out.

## What knowledge is worth

We gave simulated nodes their true rates from the start. The figures are sums of p99 excess over those without that, on 14 or 15 large swarms, 49 to 60 small ones, and two seeds of each named scenario.

| known from the start | large | small | `launch-small` | `cold-tail` | `walled-in` |
|---|--:|--:|--:|--:|--:|
| donors' and the seed's uplinks | 0.88 | 1.00 | 0.99 | 0.71 | 0.81 |
| chatters' uplinks | 1.00 | 0.99 | 0.92 | 0.96 | 0.95 |
| all downlinks | 1.02 | 0.99 | 0.98 | 0.97 | 0.97 |
| everything | 0.87 | 0.98 | 0.92 | 0.70 | |

That is the most that remembering can gain, and a volunteer who has run Kestrel before now gets it. The scenarios do not show it, since their nodes all begin with empty folders, and their start phase has no real links.

## A test of the idle uplink

When a chat first needed a node whose uplink had not been measured, the node sent meaningless filler to a few donors, no faster than its governor allowed, until the link was full. That needed a new message, and cost 3 to 50 MB.

| who tests | large | small | `launch-small`, four seeds | `cold-tail` | `donor-exodus` |
|---|--:|--:|--:|--:|--:|
| chatters | 1.00 | 0.99 | 0.98 | 0.96 | 1.00 |
| chatters and donors | 0.97 | 1.00 | 1.00 | 1.00 | 1.22 |

It works: fast chatters knew their speed after about 3 s, and nearly all fast donors of `cold-tail` within 30 s. But the gain of the oracle comes from the first second or two, before a node even has neighbours to send to,
and the governor must take more than a second to climb safely from 10 Mbit/s to 500. For donors, we infer that the gain comes before the clock starts, when copies are placed. A real donor learns its speed from that copying.

One percent does not pay for a message that can never be taken out of the protocol, so the trial was removed. To repeat it, check out its commit:

    kestrel-lab sweep swarms/ --no-profile --set schedule.X6=1 --vs schedule.X6=2 --vs schedule.X6=0

*A wrong guess:* that an unmeasured uplink only needs to claim more. Claiming three or six times its peak, in place of one and a half, changed nothing.

*A fault in the instrument:* the first trial gained nothing at all, because the lab's model of the governor did not learn from single chunks. The real one paces a chunk over 0.2 s at its first rate, and sees the link carry that.
The model saw 4 ms of traffic. It now holds such bytes back as the real one would (e36040b), which changed no sweep by more than its noise.

## Why the memory never paces

Starting the governor at a remembered 500 Mbit/s would save its climb. But a laptop that has moved to a link of 20 would then flood it for half a second, and spoil a call. A false memory that only guides asks is harmless:
one that is too high fills the link and is replaced by a measurement, and one that is too low is dropped when the governor allows twice as much.
