# Importers, a mirror's room and unfinished replies, at cf893f54

Each row is one run. The find lists its own runs.

## A leaver with 410 slices, five importers, one heir and no seed

| case | result |
|---|---|
| beside a second model that has no source | left in 17 s; dd2982e7 kept 384 after 72 s |
| the importers also store copies | left in 22 s; dd2982e7 in 17 s |
| tracker of 82c33128 | kept 384 after 71 s, and said why |
| tracker of dd2982e7 | kept 320 after 72 s, and said why |
| tracker of 9144a3cb | stopped by the script at 150 s, with 348 left |
| importers of 82c33128 | kept 384 after 73 s, and said why |
| importers of 9144a3cb | set-up failed: their imports did not all count in 150 s. Cause unknown |
| heir of 82c33128, leaver of dd2982e7 | the heir got all 410, and the leaver kept all, for want of a proof |
| `disk` lowered from 8.7 MB held to 2 MB | shed 18 in 90 s, and said why |

No slice lost its last stored copy.

## Three mirrors with 20% to spare, beside a second model

A new start, the loss of 120 files and a replacement were run once on cf893f54 and once on dd2982e7.
All six waits timed out, since the script wrongly waited for a fourth copy on a plain donor. Every slice had three copies, and each mirror had 299 or 300 files, which fits 250 of its own and the other model's count. Files were not checked by name.
After the replacement, two mirrors of three warned that they had no room, on both programs. That warning looks false.

## The page

These held: quitting after a reload and with a second tab (507 characters kept, 506 seen; dd2982e7 kept 322 of 538), quitting during a Retry after the node was killed (380, 379), quitting while the node stays (the whole reply), and deleting from another tab during a reply (no key left).

## Not tried

- `enrol --everyone` with more than 16 importers: `Keepers` puts importers last only where donors are enrolled.
- A leaver with a working web server and a slow heir may now wait for copies that it does not need.
- An older page that deletes a conversation would leave its `unfinished` key.
- A seed of another version than its tracker, and heirs behind NAT.

## A lead that did not show

`Store.forget` announces nothing when a stored copy gives way to an import, so a tracker might still take it for an anchor.
Five mirrors imported their model and lowered `disk` to 1 MB. The seed stopped, and another donor left. That took 43 s and 40 s, and 51 s if the five were restarted first. dd2982e7 still had 169 of 410 slices after 100 s.
