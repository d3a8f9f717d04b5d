# The promises, checked from outside after 20d33b70

**Decision.** The new mechanisms stay. No run had a wrong reply, lost a copy or changed a user's file. One fixed bug had come back, which slowed repairs, and it is fixed again.
The runs were short, and shared two to eleven cores of a busy machine, so they say little about bounds on time. The long check, of 200,000 turns, has not run. The last commit that was checked is 9ed3b057.

The checker wrote none of the product's code, but did merge the storms' drivers. The runs of `storm.py` used that merged driver, which [was a little milder, and has been undone](storm-drivers.md). The promises are those of [promises.md](../docs/contributing/promises.md).

## The storms

Those of `make check` began on 56a64e4b and were upgraded node by node, and their counts include the upgrade. Their users paused for 1.2 to 1.5 s between turns.

| storm | commit | turns, faults | result |
|---|---|---|---|
| `make check`'s, seed 9111, no donor trusted, not thorough; 9 donors, 6 chatters | 146bb64f | 2,970 right, 350 | Passed. The last repair took 11 s of 30. |
| seed 9121, enrolled, thorough; 12 donors, 10 chatters | 9ed3b057 | 11,299 right, 479 | Passed, in 18 minutes. The last repair took 13 s of 30. |
| `storm.py 9001 45 --staged --mirror --lan --contexts --move` | 20d33b70 | 371, 3 | **Failed:** 20 turns took over 14 s, on two shared cores. |
| the same, with `9002 200` | 20d33b70 | 1,021, 59 | **Failed** on 6 alarms of `checker.py`'s and 13 of `check.py`'s, below. |
| `9003 130 --plan links --enrolled --restores --crowd --busy-operator --disk-mb 40` | 20d33b70 | 1,570, 98 | **Failed** on one alarm. Three copies were back 12 s after three donors died. |
| `9004 90 --plan links --upgrade --lan --no-trial --disk-mb 40` | 94668c3c | 556, 45 | **Void:** the new driver crashed while it made references, so no text was judged. The rest had 9 alarms for lack of descriptors. |
| `9005 60 --plan links --upgrade --no-trial --disk-mb 40` | 94668c3c | 735, 29 | **Failed** on 7 alarms. |
| `9112 150 --default --tight --staged --move` | 146bb64f | 812, 27 | **Failed** on two false alarms. The mended judge passes the same record. |
| `9131 100 --plan links --enrolled --restores --busy-operator --no-trial --disk-mb 40` | 9ed3b057 | 986, 57 | **Failed** on 52 alarms, which have one cause. |

| alarm | runs | verdict |
|---|---|---|
| a turn or command fails while its node has no descriptors | 9004, 9005 | The product's, and [seen before](outside-check-6.md). E1 has no such exception. |
| `export --move` on a full disk says `no space left on device` | 9003 | The product's wording, and seen before. |
| a conversation is refused after a restart on an old disk | 9002, twice, with two alarms each | The judge's. http.md lists that refusal, and `checker.py` knows only its other wording. Not mended. |
| a killed move is refused when it is run again | 9002 | The judge's. The model had been replaced, and the file had the only copy of the old version. Not mended. |
| `list` lacks a thief's version 3 s after he signed it | 9002 | The judge's: the thief's seed was still starting. Not mended. |
| `check.py` crashes, and then finds 3 wrong exports and 10 unknown logits | 9002 | Its first reading of the other plan. It did not know `NAME@VERSION` in an export, and ten replies of a version that had just been released had no reference. Mended. |
| logits that the full file never gave | 9005 | A `run` on a node of 56a64e4b, for which there are no references of that program's. Its text was right. |
| a discard ends when a staged version is cancelled | 9112 | The judge's, since that retires a version. It now also fails if the discard lasts. |
| a replaced version answers as current, and the swarm ends behind | 9131 | The driver's, and not mended. After a restore it publishes the listed models again, but not a staged one, although `catch-up` asks. It then released that one, and the swarm rightly kept the old version (G1), as `release` and `/healthz` said. But `release` blamed a seed that was "stopped, paused or out of reach", when it lacked the hashes. |

## The trials

These used real programs, and ran on 146bb64f unless another commit is named. The first four are [random walks](../test/outside/README.md#random-walks).

| promise | trial | result |
|---|---|---|
| a restore, a rollback, a move or a theft loses no decision (G13 to G15) | `random-history.py`: 3 seeds of 5 steps on 20d33b70, and 3 of 7 on 94668c3c. | Five held. One stopped, and again in one of three repeats, since it took donors that held nothing for absent. That was the script's error. |
| a theft while the server is off is undone | `theft-while-off.py`, seeds 5 to 20: one or two thefts of six changes, each followed by five commands or restarts. | All 16 held. Seeds 1 to 4 failed only since the script took "catching up" for a problem. |
| a user's files, saved models and last copies stay | `random-files.py`: 3 seeds of 60 steps on 20d33b70, and 6 of 45 to 90, from folders of 55b2be3, 9144a3cb and 56a64e4b too. | All held. The first try from 55b2be3 used a flag that it lacks. |
| a seed proves only what its files still have, and `--force` spares last copies | `random-damage-to-old-files.py`, 6 seeds, with the files' times kept. | All 2,014 slices that no file had were kept. |
| old folders, and a mixed swarm | `old-folders-and-mixed-swarm.py`, with all four earlier programs. | 148 checks held. |
| a successor that was away | It misses a replacement, a withdrawal and a ban. The server is dead, and once the donors are too. | It refused while nobody answered. It then had the newest catalogue, and every donor followed. |
| a rollback admits no revoked publisher | The informed donors are frozen, once beside two new donors that are not enrolled. | Her `publish` was refused both times. |
| the birthday punch (E8, H3) | Three private chatters can reach two donors in no other way, with each side symmetric in turn. A donor is killed and another paused, and a chatter's address changes. | All 36 replies and both exports were right, the slowest after 34 s. A paused donor sent no UDP. A cone NAT's table had at most 1,674 entries, and a symmetric one's 661, other traffic included. |
| once more, on 9ed3b057 | Two thefts while the server was off, a history of five steps, and the successor whom nobody answers. | All held. |

## The scripts of fixed bugs

On 9ed3b057 all 180 scripts of `fixed.txt` held, and the 8 of `open.txt` still showed their bugs. That took two runs of `make outside`'s `go test`: the three scripts that run alone took 15 minutes, so the others were started beside them, and the first run was stopped once those three had ended with no error.
`host-sends-twice-its-max-upload` now keeps its donor from punching, which had let the chatters avoid the relay that it tests. It holds in that form too.

The 358 scripts that earlier testers left outside the repository ran on 20d33b70, and 333 held at once. The other 25:

| scripts | verdict |
|---|---|
| `late-donors-stall-repair` | **It had come back,** in 56a64e4b already. A dead web server's model took every donor's slots, so another model's repair took 98 to 103 s, against 43 without it. Fixed in 01bff6b3, and it took 38 s on 9ed3b057. |
| `wiped-chatter-changes-a-conversations-version`, `donor-refetches-an-import` | Inherent: [the first](bugs/wiped-chatter-changes-a-conversations-version.md), and the second imports [the seed's own file](bugs/seeds-own-file-counts-as-a-copy.md). |
| `web-retry-after-cut` | It saw one request after 299 s. The seed looks at the web server every five minutes, and had not been told to wait, so that was probably the seed's. We did not capture it. |
| `page-closed-tab-loses-reply` | It failed under load, and held when run again. |
| five whose set-up is outdated | Four wait for a restored server to stay behind, and one for a second read of the hub. Adapted copies held, on 94668c3c. |
| ten that can no longer set themselves up | Four attackers get no further than a connection's opening. Six need what is gone: ages of versions, an evictable saved model (two), a deletion with no anchor, a folder that stays behind, and an address for a lost key. |
| three that timed out | `carrier-nat`, `many-donors-slow-the-seed` and the repository's copy of `host-sends-twice-its-max-upload` held on 9ed3b057. |
| two with no verdict, in two tries each | The lab called the second run of `reply-floods-the-downlink` void, since the machine was overloaded. `stalled-pass-hangs` never caught a thread inside llama.cpp. |

**Not checked:** a GPU; a repair with no tracker under the new driver; a rollback by a real snapshot; `--stolen-folder`; and the punch against a real router. The scheduler and the transport had only the storms' general checks.
