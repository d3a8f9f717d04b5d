# Leads on placement, repair and `status`

## Seen once or twice, with no script

- A waiting `release --when-ready` of a new name was stopped with SIGSTOP while that name was published and withdrawn. It then released its version. It compares only the manifests at each poll.
- With staged slices of 400 kB and released ones of 60 kB, a repair took four staged slices down to one copy, and left 1.4 MB free in all.
- With slices of 21 and 150 kB, a staged slice stayed at two copies while 730 kB was free, in pieces of under 150 kB. A donor's absence and return cured it.

## From reading only

- `release --when-ready` asks the tracker once more between its last check of the name and its signature, which can take 10 s.
- A repair that stalls in an enrolled swarm makes `status` ask for disk, without saying that spare copies are pinned.
- A newcomer whose `disk` holds between one and two slices, and which has every needy slice, may get no trial while copies are missing (`wastesRoom`, D11).
- Bookings ignore who can be dialled, and who can reach the holders.
- A staged model is said to wait for the released ones' room even if their short slices are only on a web server, for which it does not wait.

## Not tried

- The changes to `schedule` and to `Sources` were read, but not run under chats, with one connection, or with suspects.
- NAT, two trackers, a tracker of 82c33128, and models that share slices.

## Tried, and held

- Twelve drawn swarms of 5 to 8 uneven donors, default and enrolled, with slices of 21 to 400 kB, mirrors, an importer, staged and replaced models, and donors of 82c33128 in three. Each had a death and a return. No donor deleted one slice more than twice. Six fell short at some step, and `status` named a lack each time; whether all of those could have fitted was not worked out.
- A default swarm of nine uneven donors repaired a death in 9 s across four networks, 9 s beside a paused donor, 10 s with three donors of 82c33128, 15 s beside one at 100 kbit/s, and 36 s across a restart of the tracker. Each is one run.
- Mirrors were killed 24 times and started with or without `--mirror`, while others needed room, once beside a donor of 82c33128. In 3,264 samples no slice of the mirrored model was on under three disks.
- A waiting release outlasted a tracker's restart, and released nothing after a cancellation, another staging or a publish.
