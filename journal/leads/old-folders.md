# Old folders, recovery and a mixed swarm: what held, and leads (at dd2982e7)

No new bug was found. Folders were made by the real 55b2be3, 9144a3cb and 82c33128. Everything ran on loopback, with models of 1 to 8 MB.

## Every run of `old-folders-and-mixed-swarm.py`

| run | result |
|---|---|
| 1, all parts | Exit 1, on the two failures below. |
| 2, `mixed`, with a fuller error message | Held: 211 chats, all right. |
| 3, all parts, with the changed check | Held: 95 checks in 91 s, and 195 chats, all right. |
| 4, `--falsify 82c33128 mixed` | Exit 1, on exactly the three planted faults. |

- A conversation from 55b2be3 got the documented 400 that asks for `NAME~VERSION`, since that build recorded no replies. The check was wrong. For that build alone it now accepts a 400 that offers the right version, and requires the exact reply under that name. This change has had no second reader.
- A donor of 82c33128 never took a catalogue. Its log shows that it had ended on a SIGHUP, in the second in which the shell that had started the script in the background exited. The script sends no SIGHUP. Its faults, seeds and limits were not changed. Run it in the foreground.

## What else held

Each case ran once from each of the three builds, or from the two later ones where it says so.

- **The guide to recovery,** beside donors of mixed builds: a backup from before the first `publish`; a lost catalogue, spare and seed key; a lost tracker key; `--stolen`; `--stolen-folder`; and moves to a new and to the same address, with a kill. Bans were kept, donors followed, and newcomers of both builds got the exact file. 20 of 21 runs passed every check; the other is the first lead below. A real model of 55b2be3 kept its version when it was published again.
- **New commands beside an old `host`** (two builds): 17 commands, and then a restart of the old program.
- **`share`** (two builds): the link and the version were kept, and the link could be revoked.
- **Conversations** (two builds): 213 each, over four APIs, with replies of 1, 2 and 8 tokens, tool histories and odd roles. All kept their replaced version.
- **Tight disks:** a cache that only just held its model, and two full donors, lost nothing in 70 s.
- **Drives and going back:** slices behind links and mounts, imports and a moved model were whole on this build, then on 82c33128, and on this build again. The month's traffic was kept, and so was a background pull where the old build had accepted one.
- **Kills:** 90 first starts of an old donor's folder were killed after 10 to 155 ms, and lost nothing. Of 72 runs of `rotate-key`, `publish` and `invite`, 44 were killed before they ended. Each worked when repeated.
- **Old donors** (two builds) shrank and left on the proofs of upgraded ones, with no seed.
- **A web model** kept its version, and gave the same offline reply through llama.cpp.
- **Settings:** of 21 odd values, 82c33128 refused two. Eight were seen to start on both builds. The probe ended before the rest had reported.

## Leads

- If 55b2be3's seed key is lost before the first start of a later build, the catalogue still lists two seeds a minute after that start (seen once). The likely cause is that such a folder has no `last-seed`. Chats and `/healthz` were fine.
- `doctor` said nothing of an old `host` that was running (twice). All the builds called themselves `(devel)`, so this says nothing about releases.

## Not tried

Services and packages, the page's stored conversations, split models, NAT, LANs, a move by host name, a lost signing key, and full disks or power cuts during an upgrade.
