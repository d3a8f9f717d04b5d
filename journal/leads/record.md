# Storms with delay, imports, a web server, full disks and power cuts, at 82c33128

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
