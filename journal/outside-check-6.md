# The promises, checked from outside after 56a64e4b

**Decision.** The new mechanisms stay. No run had a wrong reply or vector, or saw confirmed weights lost. The runs found three regressions, which are fixed.
They were short, and several shared their cores, so they say little about bounds on time. The long check, of 200,000 turns, has not run.

## The runs

All had six cores of a busy machine. "Overloaded" means that those were over 90% busy, because two runs overlapped. `make check` asks for 10,000 turns and 500 faults, and we asked for fewer, with longer pauses between turns.

| driver | commit | turns, faults | overloaded | result |
|---|---|---|---|---|
| `make check`, seed 8103, no donor trusted; 1,500 turns, 250 faults, `--think 1500ms` | 884b579f | 6,476 right, 1,235 | 2 of 9 minutes | **Hung** in an attack, before the trials. No promise broken until then. |
| the same | cf8b325b, with aab57365's fix | 20,331 right, 838 | 2 of 22 minutes, in the last two repairs | Passed. Those repairs took 19 and 14 s of 30. |
| `checker storm --enrol --seed 8104`: 9 donors, 6 chatters, 300 turns, 80 faults, not thorough | e42139ed | 3,450 right, 287 | 3 of 10 minutes | Passed. The last repair took 12 s of 30. |
| `DISK_MB=30 more.py 8201 130 --no-trackers --busy-operator` | 884b579f | none | | **Crashed** in its set-up. |
| the same | d901340c, with 69e0c615's fix | 156, 47 | throughout | Void, and stopped after 89 s. It showed the presets' bug. |
| the same, with 150 s of faults | 0ee561ca | 2,381 and 641 commands, 112 | the first 2 minutes of faults | **Failed:** 26 alarms, below. |
| `storm.py 8301 120 --staged --mirror --move` | e42139ed | 713 and 296 commands, 39 | 3 of 5 minutes | **Failed** on two false alarms. The mended judge passes the same record. |
| `crowd-at-a-slow-seed-fails-its-chats.py` | e42139ed | 40 chats, none | no | Passed. No chat failed, and the tracker took 4% of the link. |

Each `checker storm` began on 56a64e4b, and was upgraded node by node.

## What the product got wrong

- **A write could wait for ever (aab57365).** A sender now waits while its bytes in flight fill the receiver's allowance. It waited before it touched the connection, so it saw neither its deadline nor that the connection had ended.
  The storm's attacker, which only writes, was still polling five minutes after its end.
- **A chat needed a descriptor for presets that did not exist (a632695b).** Without one it failed, and advised deleting the file.
- **`slices/kept-migrated` looked like a slice (69e0c615).** Every other file there that is none has a dot, and `load.py` relies on that.

## The other alarms

| alarm | count | verdict |
|---|---|---|
| a turn or command fails while its node has no descriptors | 20 | The product's, and [seen before](leads/record.md). E1 has no such exception. Two commands blamed "another kestrel", since the running one could not answer them. |
| `export --move` on a full disk says `no space left on device` | 2 | The product's wording, and seen before. |
| over `max-upload`: 1.39 Mbit/s on the wire for 20 s under a cap of 1, and 1.16 by the counter | 2 | Seen before at up to 1.45, and still not explained. The cores were overloaded. |
| a paused tracker sends one TCP packet with data | 1 | Probably [a repeat by the kernel](bugs/paused-node-repeats-tcp-data.md). It was not captured. |
| a mirror has no slices at the end | 1 | Probably the load's. Its power was cut 3 s after the load had deleted, with no sync, the file that filled its disk. From then on it reported a lack of room, and shed only what others had. The load now syncs, and has not run since. |
| `list` offers a staged version | 2 | The judge's. The version was in a donor's account of its copies, and not among the models. |

The upgrade's wait for "donors of both programs" had become weaker than it was from 9144a3cb: it counts builds, and the liars' empty one passed for a second. They are now left out. In other ways that storm is stricter, since it excuses nothing for old donors.

## What checked each new mechanism

| mechanism | check | result |
|---|---|---|
| kept models (C2) | No saved version loses a slice, whatever the cache. A refusal is excused only if it names `rm`, the owner saved each model that it blames, and the work cannot fit beside them. | 37 saves held; 6 refusals were right |
| a version is bound from the first word (B8) | A stream that waited over 3 s is of a version that was listed when its text began. | 42 held, but no model was replaced during such a wait |
| only a tracker denies a version (A12) | No `unknown model` for a version that every tracker lists. "Cannot tell" needs an outage, and a whole patience. | 9 held; "cannot tell" did not occur |
| dense models and embeddings | Replies and logits are the full file's. Each vector is that of its text alone on the full file, to the last digit. | held; 455 answers had vectors |
| repair with no tracker (E3) | The seed and all trackers die, and five donors 30 s later. Three copies return within 223 s, and nothing is deleted. | 31 slices were short; 180 s, in one trial |
| the uplink's queue, grants, shared proofs, orders during a check | Only the storms' general checks: replies, caps, anchors for deletions, repairs after restarts. | as above |
| pauses between queries | the crowd's script | as above |

The judge caught three new forgeries: a wrong vector, an evicted kept model, and a refusal beside kept models that left room.

**Not checked:** that age deletes nothing, since no run lasts a week; reranking; and `donate --only`. [The seed's push](pushing-a-model.md) is not in the product.
