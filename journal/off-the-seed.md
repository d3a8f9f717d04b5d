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
- **A donor that is late with a copy should rest.** Four donors that wait for each other's uplinks then all rest, and so does the seed. That now holds only for real repairs.
- **Give the window to all alike.** Strangers could then stall on purpose at a seed that chats fill. They get the places that counted donors leave.

We did not let a fetch lose its place only for as long as the seed is idle. By our reckoning the window would then drain each time that the seed filled up, and leave it idle until its next report.
The count of slow fetches fades over 45 s instead.
