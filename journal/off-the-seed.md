# Getting a new model off its seed

**Decision.** Each origin has one window, in which a fetch keeps its place until it ends or its donor proves slow. The seed sends one slice after another, and repeats nothing that can wait.
First copies go to the donors that can pass them on soonest, and go before second, third and surplus copies. This stands.

## The problem

With slices of 21 MB and a seed of 30 Mbit/s, 4 donors had 21 whole slices after 140 s, and 40 donors had one. The lab had missed it, since its scenarios have gigabit seeds, and the
simulation has neither probation nor the donor's time limit. Four things added up:

- First copies are extra copies, which did not count as load. So a full seed looked idle, and the tracker freed each place in its window after 6 s.
- Trials ignored the window. Every new donor got one, and all of them came from the seed.
- The seed shared its uplink equally, so 40 orders would all be finished after 224 s, and none before.
- A donor gave up after five minutes, however well its fetch was going, and the tracker ordered a slice again after one.

## The window

Trials now take places, a seed counts extra copies as load, and the donor has no time limit of its own: the exchange already gives up when nothing arrives. A turn at the seed lasts for a slice.

The hard part is to tell a slow origin from a slow donor, since one needs fewer orders and the other more. A seed says so itself, by its load. But a web server reports nothing, and chats can keep
a seed full while a donor stalls. So a fetch also counts as slow if it has been overtaken many times, or, one a minute, if nothing finishes at all.

Wrong guesses:

- **A seed's load is feedback enough.** With 8 places plus the last second's finishes, 40 real donors left a 300 Mbit/s seed at a third of its rate for 20 s at a time. A donor that also passes slices
  on takes up to 14 s over one, and the load is reported every 5 s. Counting the last 8 s of finishes needs no report, and costs nothing now that the seed serves in order.
- **Overtaken means that twice as many have finished as are under way.** As the window drains, that marks honest fetches: 33 orders for 30 slices. Taking the most that were ever under way let five stalled
  fetches keep their slices for minutes. It is now the number at the time of the order.
- **An origin that finishes something each minute needs no further order.** One real donor with a fast uplink, whose download fell to 20 kB/s, was given all 13 slices of a web model. It finished one every 50 s,
  so none was overtaken, and 3 had spread after 200 s. A web server now gets one more order a minute while an old one is open, and if that finishes first, all the old ones lose their places.
  That order needs a place of its own: with only the freed one, a window that had shrunk below its orders took 111 to 186 s. A seed that chats fill does not, since it serves in its own order.
- **A donor that is late with a copy should rest.** Four donors that wait for each other's uplinks then all rest, and so does the seed. That now holds only for real repairs.
- **Give the window to all alike.** Strangers could then stall on purpose at a seed that chats fill. They get the places that counted donors leave.

We did not let a fetch lose its place only for as long as the seed is idle. By our reckoning the window would then drain each time that the seed filled up, and leave it idle until its next report.
The count of slow fetches fades over 45 s instead.

## What each change gains

These are simulated, once each, with slices of 21 MB and no chats. Every model takes its seed 168 s to send. Times are in seconds, until every slice has one copy / three.
"Home" is 300 Mbit/s down and 25 up. "Mixed" is `launch-small`'s links and NAT. Half of the "trickling" swarm has 0.5 Mbit/s, and "slow down" has 25 each way.

| | 4 homes, 300 Mbit/s | 40 homes, 300 | 200 homes, 1,000 | 60 mixed, 1,000 | 40 trickling, 300 | 100 slow down, 1,000 |
|---|--:|--:|--:|--:|--:|--:|
| 9144a3cb | 184 | 175 / 217 | 178 / 203 | 199 / 316 | | over 400 |
| the window | 183 | 173 / 196 | 175 / 199 | 196 / 296 | | 370 / 388 |
| and no repeat that can wait | 180 | 173 / 196 | 175 / 199 | 180 / 324 | 297 / 301 | 370 / 387 |
| that, and a: first copies go to whoever owes least | 180 | 174 / 191 | 175 / 194 | 176 / 315 | 221 / 225 | 374 / 385 |
| that, and b: no surplus until the model has spread | 180 | 173 / 192 | 175 / 198 | 181 / 327 | 227 / 230 | 230 / 239 |
| that, and c: second and third copies are extras until all has left | 173 | 173 / 232 | 175 / 202 | 175 / 323 | 210 / 213 | 289 / 315 |
| a, b and c | 173 | 173 / 192 | 175 / 193 | 175 / 316 | 178 / 185 | 222 / 237 |
| and more slots for donors with fast uplinks | | 173 / 192 | | 175 / 184 | | |

With a seed of 30 Mbit/s and a least time of 342 s, the window alone took 40 donors from 380 s to 345, and 200 from 391 to 345. The simulation understates the fault, having no trials.

With five random seeds, the mixed swarm had three copies after 184, 190, 226, 284 and 290 s (1.09 to 1.72), so the 184 above was a lucky draw. We suspect fast donors that never fill their uplinks, and so count as ordinary ones.

The mixed swarm misled us. We took its holders' queues for the cause, and limited the orders to each holder: three copies then took over 450 s. The real cause was that its seven fast, dialable donors
had two slots each, which were always waiting at the seed, so most first copies went to uplinks of 10 and 25 Mbit/s. With that fixed, the limit gained nothing (184 s),
and ordering one copy at a time from a busy holder lost (203 s). Neither was kept. Five donors that boasted of their uplinks and then stalled could hold 90 first copies in those slots. A donor that
holds a fetch up now has only two, which makes 18.

Trials on a new model are limited to two beyond each slice's three copies. With 200 real new donors, a few slices had got over twenty copies each. In a simulation with probation added, the limit changed
the times at 300 Mbit/s by under 1 s, and made three copies 9 s later at 30 Mbit/s. It saves disk and traffic.

## Repeats, when there are chats

108 chatters rush a model of 5 GB, which its gigabit seed could send in 42 s. The seed dies at 60 s.

| | share of the model that had left | turns that failed, of 216 | p99 excess if the seed lives |
|---|--:|--:|--:|
| 9144a3cb | 0.87 | 80, 87, 83 | |
| the seed repeats itself only for a chat that waits, or for a fetch with no other source | 0.88 | 77, 75, 72 | 19.7, 14.5 s |
| and also for helpers' prefetches | 0.87 | 76, 85, 75 | 18.3, 15.0 s |
| not for a chat whose other holders have a tenth of the seed's uplink | 0.90 | 63, 76 | |
| not for a chat that has any other holder, unless its urgency is over 20 s | 0.98 | 18, 21 | 21.1, 21.0 s |

We expected much more from the rule that was kept. But the seed was hardly idle, and a quarter of what it sent was repeats that a chat was waiting for: a slice's first copy goes to the chat that asks,
which may need 7 s to pass it on. Refusing those, as in the last row, saves most turns when the seed dies, and costs 15 to 40% at the p99 whenever it does not. Seeds seldom die in their first minutes, so chats
keep their priority. An operator who cannot take that risk should let the model spread before anyone chats.

Chats and repair pay nothing that two seeds can show. These are simulated, without a usage profile:

| | p99 excess before, s | after | longest repair before, s | after |
|---|--:|--:|--:|--:|
| `launch-small` | 18.5, 25.0 | 18.4, 25.7 | | |
| `real-routing` | 67.8, 75.1 | 64.6, 74.8 | 27 | 12 |
| `cold-tail` | 6.4, 6.3 | 6.3, 6.0 | | |
| `donor-exodus` | 62.8, 49.6 | 47.3, 56.1 | 65, 64 | 47, 54 |

They cost 3% more messages and 5% more lookups, probably because more donors now wait at the seed.

## The real program

    go run ./lab/launch -program bin/kestrel -donors 40 -seed-mbit 30 -slices 30 -room 6
    go run ./lab/launch -program bin/kestrel -donors 40 -seed-mbit 300 -slices 200

The donors are new, on home links with 30 ms between any two. The clock starts when `publish` ends. Each figure is the time over the model's size over the seed's uplink, for one copy of every slice / three.
Each was run once, on four cores of a busy machine. The bars are 1.15 and 1.2.

| seed, and the least time | donors | before | after |
|---|---|--:|--:|
| 30 Mbit/s, 168 s | 4 | 1.05 / 1.11 | 1.05 / 1.18 |
| | 40 | 1.31 / 1.32 | 1.05 / 1.08 |
| | 200, short of CPU | no expert whole after 200 s | 1.12 / 1.19, and 1.12 again |
| | 10, and 10 that trickle | | 1.28 / not within 1.9 |
| 300 Mbit/s, 112 s | 4, whose uplinks cannot make three copies in time | | 1.12 |
| | 40 | 1.22 | 1.10 / 1.30 |
| | 200 | | no result |

A model of 30 slices hides most of the old fault, since it is all sent before any donor gives up. With 100 slices, 40 donors now have 22 whole after 140 s, of the 24 slices' worth that the seed sent.

**The roofline.** Packets take 3 to 4% more than the links' nominal rate counts, and the first order comes 2.3 s after `publish`, since the tracker waits 2 s for holders to report. That gives 1.05 at 30 Mbit/s,
which is met, and 1.06 at 300, where dips in the seed's rate and the last slice's delivery take the other 4 to 7 s. Three copies then need the last holder to send its slice once, which is 6.7 s at 25 Mbit/s.
They take up to 22 s, probably because a holder still has one or two slices to pass on, and its two receivers trade little. That tail does not grow with the model, so it matters only for small ones.
Four donors at 30 Mbit/s took 10 s longer to three copies than before. We have not found out why; copies that are extras have half the slots.

**Not measured then.** A gigabit launch needs more than four cores, so its three copies are only simulated: 1.09 to 1.72 with mixed links, and 1.15 with 200 homes. With 200 donors at 300 Mbit/s the cores were full in all three tries,
and the seed fell to between 5 and 50 Mbit/s, with 100 to 300 orders out. The simulation gives 1.03 for that swarm, also with probation. We think that starved donors answer late and the seed's governor backs off, but have not shown it.
Running the donors under `nice` did not help, and let other work starve them.

[Later runs on 32 quiet cores](passing-on.md#the-real-program) met the bars. That page also mends the slow third copies.
