# The promises, checked from outside on 160a3940

**Decision.** The new mechanisms stay. The final commit gave 218,758 right turns among 3,285 faults, and no wrong reply. **But two of its three storms failed.** One met an open bug, which left slices at two copies. The other's alarm, about damaged files, is very probably the judge's.

The checker wrote none of the product's code, and changed no judge, limit or workload. The promises are those of [promises.md](../docs/contributing/promises.md). Each storm had five cores of a machine whose load was mostly 70 to 220, so the times say little.

## The storms

Those of `make check` were thorough, with 15 donors and 20 chatters. They began on 56a64e4b and were upgraded node by node, and their counts begin after that.

| storm | commit | right turns, faults | result |
|---|---|---|---|
| seed 10103, no donor trusted | a4a0ec9d | 71,760, 1,462 | Passed. The last repair took 16 s of 30. |
| seed 10301, all trusted | 160a3940 | 70,125, 1,061 | Passed. The last repair took 20 s. |
| seed 10302, enrolled | 160a3940 | 70,944, 1,107 | **Failed** on one event, below. The last repair took 19 s. |
| seed 10303, no donor trusted | 160a3940 | 77,689, 1,117 | **Failed** on its last repair, and on one turn. |
| `storm.py 10201 150 --staged --mirror --lan --contexts --move` | 243dbc75 | 1,205 turns in all, 36 | Passed all 101,536 checks. |
| `DISK_MB=45 more.py 10202 130 --enrolled --restores --busy-operator` | 243dbc75 | 1,712 turns in all, 110 | **Failed** on five alarms, below. No reply was wrong. |

A first start of the three storms on 160a3940 failed in our own shell script, before any node ran.
**A storm for 10,000 turns answers about 70,000,** since its users chat on through the trials that follow the random faults. So only about a seventh of the turns met those faults, and the rest met one trial's at a time. It takes some 35 minutes on five cores.

| alarm | verdict |
|---|---|
| 10302, C24: a donor gave up seven damaged files of retired slices, "which nobody else had" | Very probably the judge's, and not mended. Its look at all disks is not atomic, and that one ended 7 s after the one before. In between, an enrolled donor came back with an old disk, so the judge may have read that disk before the swap, and the other after the deletion. Three of the seven were later deleted from that donor's disk, although retired slices are not repaired, and the other four still had two sound copies 14 minutes later. The code deletes such a file only on an anchor's proof, but the record does not say who gave it. Our first guess, a proof from a disk that had since been emptied, is unlikely: the proof is used at once. |
| 10303, D5: after the seed and five donors died, five slices were still at two copies after two minutes | The product's, with the signs of [an open bug](bugs/untrusted-surplus-blocks-repair.md). `status` said "no room", with 36 kB free, while over 200 slices had four copies or more. |
| 10303, E1: a turn was cut after 96 s | The judge's, and not mended. Its model was withdrawn and replaced meanwhile, which the chatter's log gives as the cause, and E1 allows. After 90 s an error comes with a cut connection (F4), and the storm's client does not read it. |
| `more.py`, H1, four windows of one event: `sent_bytes_total` of a donor capped at 1 Mbit/s jumped by 2.9 MB in 5 s | The judge's, and not mended. The owner had just imported a model, and the donor took it from the machine's own chatter: 94 slices arrived in a second in which its link received 10 kB. The link sent 0.2 MB in those 5 s. The metric counts uploads within the machine and the LAN, which H1 does not cap. That may also be [the earlier jumps](leads/record.md#the-alarms). |
| `more.py`, H3: a paused tracker sent 5 TCP packets with data in 12 s | Probably the system's, but the packets were not captured. The tracker had been restarted 3 s before the pause, while other nodes were cut off, and [a pause cannot reset a socket that is closed already](bugs/paused-node-repeats-tcp-data.md). A trial of that left a socket with no process, which was still repeating its FIN, but no data. |

`checker.py`'s three false alarms [of last time](outside-check-8.md#the-storms) did not arise, and are not mended.

## The trials

These used real programs.

| promise | trial | result |
|---|---|---|
| old folders open whole (G17) | `old-folders-and-mixed-swarm.py` with 55b2be3, 9144a3cb, 82c33128 and 56a64e4b, and the recorded folders, which include 0c4d4d6's | All held on 160a3940: 148 checks, and seven folders. |
| 56a64e4b beside this version, while [control messages pass uploads](interjections.md) | Two chatters on 2.5 and 4 Mbit/s each have a model of 13 MB. With no seed or relay, each exports the other's and chats with it, hanging up at times. Five pairs are mixed, with either side or both behind NAT, and one is new. Four lose 1% of packets, and are frozen for 2 s. | All 24 exports and 437 replies were right, over QUIC, on 243dbc75 and 160a3940. Mixed pairs were as fast as the new one. |
| a folder signs nothing after a theft while the server was off (G15) | A theft, one after a move, and a rollback, also with the seed's key lost. Thirteen commands and a publisher try to sign, before and after `kill -9`. On f0c5211a. | Nothing was signed, and chats went on. `catch-up` accepted the changes, and `--stolen` undid them. After a restore, a command only warned. With its key lost, the seed served no new model after `catch-up`: its log asks for a restart, which the trial left out. A first try was void, since the thief had no seed. |
| the README's `go run ./cmd/kestrel demo` | A clean clone, with a home that began empty | It gave the full file's reply on 160a3940. A first try, on a4a0ec9d, had no reply within our 100 s, at the lowest priority beside a storm. It left Go's caches in that home. |
| the Debian package | `dpkg -i` in an overlay of the root; the unit's command as user `kestrel`; a chat with the packaged model and engine; `dpkg -r` | It held on 243dbc75, and the data stayed. A first try left out the guide's `touch /etc/kestrel/host.toml`, without which the server exits. |

## The scripts of fixed bugs

`make outside`'s tests ran on 160a3940, on two cores that also compiled, and **failed**: 175 of 177 scripts held, and the 8 of `open.txt` still showed their bugs. The three that need the whole machine were left out.
In `tracker-relays-with-no-limit` a pull outlasted 150 s, and in `retired-room-slows-repair` a repair took 32 s of 30. Each ran once more with less beside it, and took 37 s and 23 s. We take both for load, which is not proved.

Of the scripts that earlier testers left outside the repository, 334 ran on 243dbc75, at a low priority, and 311 held at once. The other 23:

| scripts | verdict |
|---|---|
| `wiped-chatter-changes-a-conversations-version` | [Inherent](bugs/wiped-chatter-changes-a-conversations-version.md). |
| `web-retry-after-cut` | One request came after 299 s, as last time. It is probably the seed's, and again was not captured. |
| 14 that cannot set themselves up | They need what is gone, such as a restored server that stays behind, or a deletion with no anchor. Last time's check had the same kinds. We made no adapted copies. |
| four that held on 160a3940 | Two needed a kit's new path, and one the engine's usual folder. `long-history-ends-other-chats` twice had its answer cut after 90 s on busy cores, and held on idle ones. |
| three with no verdict | The lab failed under `reply-floods-the-downlink`, for a reason that we did not find. `stalled-pass-hangs` caught no thread in llama.cpp, and `prefetch-outlasts-ten-minutes` outlasts the seven minutes that we gave it. |

On 160a3940 eleven of the 311 ran again, and held. So did 20 of 24 others. Of the other four, `second-address` was too slow beside four scripts and `seed-witnesses-an-unsynced-file` needs a real disk; both held alone on one. `donor-refetches-an-import` is [inherent](bugs/seeds-own-file-counts-as-a-copy.md), and the last needs a saved model that can be evicted.

**Not checked:** the README's `make test` with an empty home; the Python storms and most of those scripts on the final commit; `crowd.py`; a GPU; a real systemd; and the RPM, which was only built.
A lack of descriptors for over a minute [still fails a chat](bugs/long-lack-of-descriptors-fails-a-chat.md), against E1. No storm's lasted that long.
