# Storms with delay, imports, a web server, full disks and power cuts

The first six ran on 82c33128. [Five on 5a54d35f](#five-storms-on-5a54d35f) and [four after the fixes](#four-storms-after-the-fixes) follow.

No reply differed from what the full file of the version that it named gives, and no confirmed weights were seen to be lost. Five bugs have scripts here.

`load.py` and `check.py` are in test/outside/record, and `web.py` is the web server. They need root, vde-switch, vde-wirefilter, nftables and loop devices:

    python3 load.py SEED SECONDS RECORD [--enrolled] [--busy-operator]
    python3 check.py RECORD

Each link is delayed by 5 to 70 ms each way, with jitter. One path's round trip under load was 154 to 252 ms. Twelve machines have ext4 disks of their own. The storms overlapped on five cores, so their times are no benchmark.

| seed | faults last, and settings | API turns | commands | faults |
|---|---|---|---|---|
| 311 | 240 s | 1,231 | 318 | 77 |
| 312 | 240 s, `--enrolled --busy-operator`, DISK_MB=45 | 1,166 | 345 | 102 |
| 313 | 240 s, `--busy-operator`, DISK_MB=50, EVERY=1.6 | 1,611 | 462 | 113 |
| 314 | 240 s, `--enrolled`, DISK_MB=40, EVERY=1.5 | 1,110 | 353 | 123 |
| 315 | 400 s | 1,950 | 543 | 151 |
| 316 | 130 s, `--enrolled --busy-operator`, DISK_MB=50, EVERY=1.3 | 1,201 | 353 | 77 |
| all | | 8,269 | 2,374 | 643 |

The load grew between storms, and only 316 ran it as it is now. In all there were 120 power cuts, 94 full disks, 33 starts on a full disk, 32 faults of the web server, 383 imports, and 29 imported files that went away or were overwritten.
Of the turns, 1,570 had tools, 1,014 a schema, 395 `json_object`, and 1,638 a seed with a temperature from 0 to 2 and other sampling settings. The checker caught 12 of 12 forged records.

## Held

| promises | what was checked | checks |
|---|---|---|
| A1, A2, B1, B3, F7 | the text; llama.cpp's logits; calls and reasoning | 8,696; 5,198; 4,165 |
| B15, F2 | schemas; objects; required and named calls; stop strings | 641; 289; 563; 748 |
| B7, B9, N7 | a new conversation gets the newest version; a named one answers; an old one keeps its own | 3,432; 645; 4,412 |
| A13, C2, C5, C17, C26 | a model is whole after a power cut straight after `pull --all`, `import`, `import --copy` or `export --move` | 34 |
| A4, C1, C3 | chats work offline, unless their weights were removed or evicted | 105 |
| B4, C18 | stored slices and exports have the right bytes | 23,929; 92 |
| D23, D8 | a donated slice goes only with an anchor; an eviction leaves three | 21,584; 1,204 |
| A5, D3 | `status` counts no more than there is; a model survives the seed and two donors | 1,723; 30 |
| A6, D4 | three donors die, and there are three copies again after 10 s | 1 |
| A12, D13 | a restarted tracker is not ready too soon | 794 |

References come from the same program on whole files, so a fault that it has there too cannot show.

These held in one or two runs each:

- `run` got a replacement at round trips of 0.7, 0.9 and 1.2 s, with a dead first name server, and with no UDP at 0.6 s.
- A `serve` that lost UDP 15 s before a replacement got the new version, although that chat took 34 s.
- `export` says so when it writes a replaced version.
- On a full disk `rm` and `leave` work, and `config`, `pause` and `import` fail with the cause.
- `max-upload 1Mbit` held with twelve peers, and with a donor and its chatter sending together.

## The alarms

| alarm | storms | verdict |
|---|---|---|
| an honest peer is a suspect at the end | 312, 315 | Each was no donor, and followed an overwritten import: overwritten-import-hides-every-other-model. |
| a `responses` stream names no version | all but 314 | record/stopped-response-names-no-version. |
| a tracker does not start; a donor loses slices at a power cut | 311 | The load had not synced a key that it restored, and looked at an unmounted disk. Both are mended. |
| a model is gone after a power cut | 312 | The load asked for a version that the swarm had not announced. `import` had named another. Mended. |
| slices go from a nearly full disk | 312, 314, 315 | Eviction or shedding for `headroom`, and an export that began with no room. The checker now excuses these. |
| commands fail | 311, 312 | They named a full disk, a small cache, or a second command on one folder. Now excused. |
| a deletion with no anchor; too high a count | 313 | The node was up, on a full disk, 4 s before its fault was noted as over. Mended. |
| counts of tokens differ | 313 | A streamed reference for `completions` has none. Mended. |
| unknown logits | 314 | The node was killed before the client had any reply, so there was no reference. The same request on the full file gives those logits. |
| up to 37% over `max-upload` on the wire for 20 s, or up to 50% by `sent_bytes_total` | 312 to 314, 316 | In 316 the counter jumped while the wire stayed at the cap. The rest is probably chunks that were paid for earlier, and control messages; it did not repeat in a small swarm. |
| packets while paused | 313, 314 | The TCP ones have the sizes of accepted and closed connections. Eight later pauses sent no TCP data, dial or UDP. Three dialable nodes in 314 sent 2 to 4 UDP packets, which is not explained. |

## The excuses of record/VERDICT.md

- "Its version is retired" hid short-cut-ends-an-old-conversation. Its check for a donor in reach looked for words that the error does not have. It now reads the slice's number, and held 15 times.
- The 45 s for a change to TCP is now 15 s, with no alarm.
- Any earlier `rm` used to excuse a failed offline turn. Now only an `rm` of that model or of old versions does, or a full disk since that turn.
- Six conversations changed version with an old or empty disk, as bugs/answers shows.
- docs/contributing/formats.md says that withdrawing a name withdraws all its versions.
- A7 is still not judged. The slowest right turn took 299 s, through a small cache.

## Not tried

- A read error while a donor checks an import (C8). No storm here has read errors or a hung disk.
- An import that was away for 2 s made a whole donor a suspect for 44 s (seen once, in 312). If it is a slice's only holder, a second failure should outlast a chat's patience.
- The operator's `history/` and `provenance.json`, and the mark of a theft, are written with no sync. A power cut may change what `catch-up` keeps.
- At a high temperature, a string with bytes that are not UTF-8 broke `maxLength`, and the reply failed, as on the full file (seen in 315). The grammar may count such bytes as one character.
- `leave` took 150 to 190 s three times in 313, while the seed and the web server came and went.
- A web model that moves to another address during a dial should stay on the old one until that fails.
- Power cuts on XFS and btrfs, split models, HTTPS, LANs, upgrades and a GPU.

## Five storms on 5a54d35f

`more.py` adds faults to `load.py`, and lists them at its top. Each storm ran once, they overlapped on five cores, and each failed a stricter copy of the checker. No text, call, schema or hash of logits was wrong.

| command | API turns, commands, faults | alarms |
|---|---|---|
| `load.py 9101 240 RECORD` | 1,455, 416, 127 | 22 on a chatter that stayed banned, since `ban --lift` met a full disk and the load did not repeat it. 1 (H3): the slices came by `import --copy`. 1: a withdrawn version. |
| `DISK_MB=50 more.py 9102 240 RECORD --enrolled --busy-operator` | 1,496, 501, 143 | 3: [restore-changes-the-version-of-a-newly-used-model](../bugs/restore-changes-the-version-of-a-newly-used-model.md). 1: [rm-fails-with-an-old-error](../bugs/rm-fails-with-an-old-error.md). 1: probably [paused-node-repeats-tcp-data](../bugs/paused-node-repeats-tcp-data.md). 8 (A5): moved files were not counted. 1 (C11): a full disk. 5: over `max-upload`. |
| `DISK_MB=60 EVERY=2.5 more.py 9103 200 RECORD --upgrade --busy-operator --lan` | 1,511, 484, 135 | 8 (F5, A7): the load's samplers stalled for up to 44 s. 2 (B7, B8): a withdrawn version. 1: a staged one. 1 (C11): `pull --background` into a full cache. 1: `status` with no tracker. 1 (H3): TCP data, on 82c33128. |
| `DISK_MB=45 more.py 9104 240 RECORD --restores --busy-operator` | 1,325, 435, 132 | 1: rm-fails-with-an-old-error. 17 (A7): disks went unsampled for 50 s. 1 (F5): the node had no file descriptor. 2: a withdrawn version. 1: over `max-upload`. |
| `DISK_MB=30 EVERY=1.5 more.py 9105 250 RECORD --enrolled --restores` | 2,986, 781, 181 | 2 (H3): [paused-node-goes-on-dialling-a-web-server](../bugs/paused-node-goes-on-dialling-a-web-server.md), and TCP data. 5: the load published before the `rotate-key` that `catch-up` asked for. 1: a move on a full disk. 1: a withdrawn version. 1 (B7): asked 0.2 s into `release`. 11: over `max-upload`. |

`check.py` now has that copy's sound checks, and both errors of the load are mended.

- **Any old disk used to excuse a conversation that changed version.** That hid the wrong answer of 9102, which now fails. Only a folder that comes from an empty one is excused.
- **`replaced` and `withdrawn` used to pass for each other.** The 30 answers with the other word were right, and the checker's idea of a withdrawal was wrong. A first mend raised four false alarms in 9104, since publishing the withdrawn version again makes the earlier ones `replaced` again.
- **The copy excused "too many open files"** while the load had taken a node's descriptors. E1 has no such exception, so these are alarms, under a name of their own: 30 in 9102 to 9105. Such a lack is now [waited out](../out-of-descriptors.md).

### A `leave` that kept 5.2 MB

In 9105 the seed could not prove one model. Seven other enrolled donors had all 245 kept slices, but only in imported files, which are copies and no anchors. `placement.Needed` holds a leaver only for slices with under three copies, so the copy that would let it go is just a paced extra.
Nothing is lost, and D17 allows it. But the owner does not get the disk back, although a donor has room.

[imports-keep-a-donor-from-leaving.py](../../test/outside/record/imports-keep-a-donor-from-leaving.py) shows it with 810 slices and uplinks of 10 Mbit/s:

| build | `leave` |
|---|---|
| 0ccb7d94 | failed after 74 s, and kept 765 slices; an earlier run of the script was cut off after 130 s |
| 0ccb7d94, with no imports | kept none, after 24 s |
| 2b297fc1, 5a54d35f | had not ended after 400 s, and still had 712 and 715 |
| 82c33128 | kept none, after 5 s, when the donor with room had only 7 |

With 30 slices and no caps it did not show, beside three importers or seven.

## Four storms after the fixes

They ran one at a time, once each, on five cores of a busy machine, at times beside the checker or the script above. They are shorter than the earlier ones, and only the first timed a repair, which took 16 s. No reply was wrong, no conversation changed version, and no confirmed weights were seen to be lost.

| commit | command, after `EVERY=1.5` | API turns, commands, faults | result |
|---|---|---|---|
| 0ccb7d94 | `DISK_MB=35 more.py 9201 150 RECORD --enrolled --restores --busy-operator` | 1,343, 456, 129 | Failed. 2: over `max-upload`. 1: a move on a full disk. |
| 2b297fc1, with nine nodes of 82c33128, of which two were upgraded | `DISK_MB=60 more.py 9202 100 RECORD --upgrade --busy-operator --lan --no-trial` | 598, 189, 79 | Passed. |
| d7490f0c | `DISK_MB=50 more.py 9203 100 RECORD --restores --busy-operator --no-trial` | 493, 196, 67 | Failed. 5: over `max-upload`. 1: a move on a full disk. |
| 1996f6ab | `DISK_MB=30 more.py 9204 100 RECORD --enrolled --busy-operator --no-trial` | 516, 169, 77 | Failed. 47: confirmed with no tracker. |

- **Confirmed with no tracker (B11)** was the load's error. It noted two power cuts of the operator's machine, and then waited 9 and 44 s for the operator's commands, while that tracker went on answering. With the cuts at their real times the record passes. The load now waits first, and no storm has run since that change.
- **Over `max-upload` (H1).** A donor capped at 1 Mbit/s sent up to 1.45 on the wire for 20 s. A separate measurement of 9105 found that a witness's proofs bypass the cap; these storms' packets were not captured.
  Four of the alarms in 9203 are one jump of `sent_bytes_total`, by 3.7 MB in 5 s while the wire carried 0.9 MB, as in 316. That is not explained.
- **A move on a full disk.** `export --move` could not save a manifest, and said `no space left on device`, where C7 gives `no room on this disk`. Every command now has those words.
- **The checker** caught 18 of 18 forgeries of 9202. On 9201 it had crashed at the eighth, whose forged line had no time.
- **Lead.** In 9203 a turn took 163 s after the faults had ended. For 25 s its chatter stored under one slice a second, while its line received about 400 kB/s.
- **Not judged:** A9, A10, B10, B17, B19 to B21, most of F and G, and all of I. No storm had liars, thefts, revocations, `discard` or `config disk --force`. Old disks were rare, so these storms say little about restores of chatters.
