# Stores, witnesses and leaving: what held, and leads

Tested from fb74563a to bccccaf7. Each case below ran once. On cd764460, only the scripts of this folder were run.

## What held

- **Power cuts on ext4, at the moment of success.** 18 of 18 chats then worked offline, on both engines: through `serve`, through `donate`, alone, after a client hung up, beside another chat, and after `pull`, `import`, `import --copy` and `export --move`.
- **A sync that hangs.** The first reply ends after 30 s with its notice, the next at once, and `rm` does not wait.
- **Evictions.** Two swarms had eight donors each, with two mirrors and an importer, under 90 s of kills, stops and pauses. In one, three donors ran 82c33128. About 1,190 copies went, no slice fell below three, and the mirrors stayed whole.
- **`--force`** lost none of 44 last copies in 11 cases: after a short and a long pause, a restart or a stop of 40 s; with the other donor late or just restarted; twice at once; and ended by Ctrl-C, SIGTERM, `leave` or a higher size.
- **Beside 8 or 24 importers** and one anchor, a lowered cap took 18 to 25 s. Beside 8, `leave` took 4 s.
- **`leave`** refused when two importers, or an importer and the only other donor, left at once. It took over five sets of flags, stopped at the donor's monthly cap with all 101 slices kept, and lost none to a drive that went for 0.3 s.
- **Another donor's drive, mounted late,** kept all 110 slices through `config disk --force`, `leave` and `leave --force`.
- **A move beside a model that shares its weights** left that one working offline in 7 cases of 7.

## Leads

- In the swarm with donors of 82c33128, one of them a mirror, 31 slices stayed at two copies for 70 s beside over 100 with four or more. The swarm of new donors had three of each in 3 s. Older donors neither state nor accept a pinned copy, which is the likely cause.
- With llama.cpp, syncs that keep failing can end a reply half-way, with `cannot read slice … no such file or directory`. That names no fault of the disk.
- With 10 s for every sync, a repeated turn took 81 s. It was not compared with b264c072, and the wait may be for the chatter's records.
- With the seed dead, `--force` usually took 11 s for 110 slices.
- From reading: a tracker's `Keepers` may leave out a suspect, so `--force` could take its slices for last copies and delete true ones in their place.
- From reading: no test bounds how long shedding takes beside hundreds of importers, each of which costs a failed round.
- Not tried: `leave` with an import of a web model, the declining of orders under faults, and root's move.
