# A link of known capacity is steered by that capacity

**Decision.** Once a link has been full, the governor holds its rate at the averaged capacity, and corrects that only by what brings the queue to its target. It counts acknowledgements and probes against the uplink.
A home's uplink then aims at 6 ms instead of 10, and its downlink still at 10. This stands.

## The problem

In a crowd, the delay added to a home's link was 40 to 45 ms at p95, against an aim of 30. We logged the governor's rates beside the true queues at every tick, on virtual packets.

- **Every full uplink swung between 0 and 30 or 40 ms, once in 1.2 s.** The rate was set from one measurement of the drain, which is some percent off and 150 ms old. Below the target it could only rise, and the capacity was the highest of those measurements.
- **A downlink of 75 Mbit/s was granted at 130.** Its headroom grew whenever half of the rate was in use with no queue, which says nothing of what the link can carry.
- **A thin uplink's acknowledgements came and went with its downloads,** by a tenth of the link, and the governor learned of that only from the queue.

## What each change gains

These are 16 chatters and 4 donors on the links of `flat-half`, who arrive within 15 s for a model of 180 MB. They ran on virtual packets, once on each of two seeds. Each row adds to the one above.

| | added delay at p95, ms | mean excess, s |
|---|--:|--:|
| before | 50, 40 | 14.0, 13.5 |
| [whole packets and fewer acknowledgements](thin-uplinks.md), in their first form | 44, 38 | 14.5, 13.4 |
| overhead counted against the uplink | 41, 37 | 14.7, 13.6 |
| steering by the capacity | 33, 28 | 14.7, 13.9 |
| both targets at 6 ms | 22, 22 | 14.4, 13.7 |
| acknowledgements delayed only on a busy thin uplink, and the flood's rules below | 23, 23 | 13.5, 13.0 |
| **the downlink's target back at 10 ms, and headroom that lasts through a pause** | **26, 24** | **13.6, 12.5** |

A lower target costs the uplinks nothing that we could measure: they carried the same share of their rate at 6 ms as at 10. On the downlink it slows a reply's stops, which need their sources to begin at once.
The mean excess of `stops` was 10.1, 9.4 and 9.1 s before, and is 10.6, 8.9 and 8.6. With the sixth row it was 11.3 and 10.1. Its added delay fell from 34 to 42 ms to 23 to 27.

## Other measurements

`flat-half` on virtual packets went from 44 to 23 ms with seed 171 and the sixth row, and has 27 ms with seed 7421 as it ships.

`make household` ran once on kernel links, on a busy host. Beside a call, the added delay was 8 to 10 ms at p50 in either direction, and 25 with both full. With [no wait at the start](when-a-catalogue-is-confirmed.md#a-tracker-that-has-long-been-unable-to-confirm), these bars were still missed.

| trial | got | bar | |
|---|--:|--:|---|
| `up-idle-fast`, `gigabit-down`, Mbit/s | 448, 881 | 450, 900 | The first two seconds go to the dial and the ramp. From then on they carry 480 and 930. |
| `up-rival`, `up-rival-shallow`, the housemate's Mbit/s | 15.1, 10.8 | 16 | Its rate climbs throughout. With the shallow link to itself it got only 9.7. |
| `slice-punched`, s | 7.0 | 3 | No byte came for 4 s, at 2% loss. We did not find why. |
| `gigabit-up`, Mbit/s | 510 | 900 | The host was short of CPU. In later runs e4034fa7 held 550 and 925, and this version 840, so a loss here is neither shown nor ruled out. |

A second whole run, with [interjections](interjections.md), missed four: `slice-punched` (3.4 s), `up-rival-shallow` (12.2), `gigabit-down` (775) and `gigabit-up` (816). The host's load was 100 on 32 cores during the last two.
**`gigabit-up` has not regressed.** In turn with 56a64e4b, for 12 s, it gave 857 and 844 against 677 and 692. After the ramp both carry about 950, so the first second and a half use up most of that bar's margin.

On five cores of their own, three of those four ran once more. `slice-punched` took 2.9 s, as did `slice`, and `gigabit-down` gave 930. `gigabit-up` still missed, with 897.
A trace shows where the start goes, at a round trip of 60 ms. The pull wants its first slice after 0.2 s, the lookup takes one round trip, and the dial one more, or three with a punch.
The sender's governor then needs 0.7 s to climb from 10 Mbit/s, which [we keep](filling-a-fast-uplink.md#what-each-change-gains) for the sake of calls. The miss of `up-rival-shallow` is [inherent](bugs/9.18-housemate-behind-a-shallow-buffer.md).

By `scripts/fast-links.sh one`, the medians of five were 3.5 Gbit/s both before and after, on the same CPU. One round of `no-tcp` gave 0.64 and 0.68.
These are later medians, with the scheduler of ea56dc7c, on four cores of a busy machine: Gbit/s, and CPU seconds for a GB, down and up.

| | rounds | 56a64e4b | since | without raw reads and writes of TCP | nginx and curl |
|---|--:|---|---|---|---|
| `one` | 5 | 4.75; 2.3, 2.0 | 4.71; 2.4, 2.0 | 4.42; 2.5, 2.0 | 4.68; 1.7, 1.3 |
| `four` | 3 | 5.05; 2.8, 2.5 | 5.24; 2.8, 2.4 | | 9.02; 2.1, 1.4 |
| `no-tcp` | 3 | 0.76; 8.8, 8.3 | 1.04; 8.6, 8.0 | | |

A profile of the whole script, set-up included, showed no plain gain. The kernel's copies lead it, and then come hashing and the cipher, both in assembly. Over QUIC no function of that library has over 1.4% by itself.

**A queue that stands is partly hidden.** In one run of 8 chatters the uplinks kept 11 ms instead of 6, and p95 was 34 ms. The likely cause is that the old swings emptied the queues, and so showed each peer's shortest round trip.
Now only the dips do, and two peers seldom dip together. Dips at the same moment of the clock are the thing to try.

## A flood of losses

Two of the governor's tests failed with any change at all, and showed real faults. When a link is far slower than the governor thinks, the repeats of lost packets are charged at the lowest rates.

- That debt kept the link idle for seconds after the rates had recovered. It is now at most half a second.
- A server took its own overflowing queue for other traffic's, and competed with it. Heavy loss with a long queue now rules that out, and is believed in full, since no peer can feign the queue.

## What failed

- **Reserving only three quarters of each connection's rate,** so that more write at once. A fast uplink's wire is 95 to 96% full, because its writers' windows close now and then. This gained under 1% there, and the mean excess rose by 0.3 and 1.1 s.
- **Lowering the capacity at any queue over half the target.** Jitter looks like such a queue. With 8 ms of it, the governor's test link carried 33 Mbit/s of 40. Now only a queue over the target lowers it, which gives 38.8, against 39.7 with the old target.
  The two crowds above then had 28.5 and 27.6 ms at p95, with a later scheduler.
- **Letting the headroom decay while the link is not full.** After a route change a distant node then took 4 s to regain its rate.
