# Donors that shrink together

## What held, in one run each unless it says otherwise
- Eight donors forced 3 s apart with 5% to spare, and six with uneven holdings and caps, lost nothing.
- So did forced donors beside `leave`, `leave --force`, and two forced donors of 82c33128.
- So did a donor of 82c33128 with last copies, forced beside a new one that was being forced.
- Ctrl-C, a kill, a freeze of 6 s and a plain lowered cap, among six donors, lost nothing and hung nothing.
- With no tracker, four donors that had fetched from each other lost nothing (two runs), nor did three unenrolled ones beside an enrolled one.
- 58 new chatters all got the same reply while four donors were being forced.
- Ctrl-C of a `donate` that waits beside `serve` lets a held chat go on at once.

## Leads
- With no tracker, four donors whose slices had been copied in by hand, and who had seen no change of catalogue since, lost 55 of 201 in one run. `meetHolders` first looks after 15 minutes.
- Slow links, partitions and imports were not tried.
- Evictions beside a donor with room for everything were tried only in Go tests.
- Privacy was only read: an inventory lists only the donor's store. `Pinned` now tells an asker whether the donor's room exceeds the models' size.
- A reply that begins while `donate` waits, and whose client stops reading, seems to hold every new chat for up to ten minutes.
- A donor that changes its inventory at each question seems able to hold `--force` for three minutes.
- A forced donor proves nothing while it explores, so another donor's check of a rescue order may find a slice short that is not.
