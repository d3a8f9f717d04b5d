# How many drivers the storms need

**Decision.** The three storms keep their own drivers. 3e2e793f merged the two in Python, and we undid that, because a second reading found the merged storm milder. The aim of one driver is **not met**.

It had lost no kind of fault, trial or client, but the claim below that the harsher form always stayed was wrong. A second try must mend these:

- Restarts took 0.6 to 1.8 s longer and power cuts 1.2 s, so the bounce of 0.3 s was gone. A restore kept other commands out until `catch-up` had ended.
- In "trust", clients hung up after 600 to 2,400 bytes and not 4 to 12 lines, so a short reply could end first. Rot and swapped disks dropped the offline replays of earlier turns.
- There too, a third of restarts ended commands gently, old disks were fresher, and a request had 420 s and not 400.

fa8582fd, which mends a false alarm of `checker.py` about a cancelled staged version, went out with it. The rest of this page describes the merged driver.

## The problem

Three testers had each written a storm, so that none shared the product's blind spots, or another's. That left three ways to kill a node and three formats, and a reply in one record was read by one parser only.
Only the judges need to be independent: a driver that is wrong makes a run fail, or makes a count of faults zero.

## What they had

"Go" is `test/checker`. "Trust" was `storm.py`, and "links" was `load.py` with `more.py` and `crowd.py`; those two are now the plans of `storm.py`. This list was made before the merge, and each mark still holds.

| faults | Go | trust | links |
|---|:-:|:-:|:-:|
| SIGKILL, SIGTERM, SIGSTOP; llama.cpp killed | x | x | x |
| a whole machine frozen; llama.cpp frozen; a request to a frozen node; no file descriptors | | | x |
| frozen or cut off for over a minute | x | x | x |
| for over three minutes | | x | |
| starved of processor time; the clock hours off | x | | |
| cut off both ways, inwards, outwards | x | x | x |
| no UDP; no trackers; a new address | | x | x |
| lost packets | x | x | |
| cut off from the host alone | | x | |
| partitions, or cut off from some | x | | x |
| delay and jitter on every link | | | x |
| a restart on an old or an empty disk; a full disk; rotten slices | x | x | x |
| a restart with only the slices, or only the library, gone; EIO | | x | |
| a start on a full disk; rotten records; the seed's files away | x | | x |
| the seed's file rotten | x | | |
| power cuts on ext4; a disk whose writes hang | | x | x |
| a cut just after a turn, a pull, an import or a move; a nearly full disk; an imported file away or overwritten | | | x |
| a web server that lies or fails | x | | x |
| `pause`, `leave`, a lowered `disk` or `cache`; a ban; a new signing key; models replaced and withdrawn | x | x | x |
| rates capped | x | | x |
| `leave --force`; a paused tracker | x | | x |
| donors struck while they leave or shrink; bursts of chats on a small cache | | | x |
| staged versions; mirrors; a LAN; saved contexts; `export --move` | | x | x |
| a thief of the signing key; lying donors; `discard`; replaced files deleted | x | x | |
| a lying tracker; a revoked invite; an unenrolment; one invite on two machines | | x | |
| a botnet's attacks | x | | |
| an upgrade from 56a64e4b; a restored operator's folder; every tracker dead | x | | x |

| checks | Go | `checker.py` | `check.py` |
|---|:-:|:-:|:-:|
| replies and stored slices are the full file's; every failure has a cause; no process exits | x | x | x |
| the version that answers, and its label; chats repeat offline; no more copies are counted than exist | x | x | x |
| deletions have anchors, and leave three copies; caps on disks; repair in time; a new tracker is not ready too soon | x | x | x |
| logits; each API's form, status and silences; exports; `leave`; bans; staged versions; mirrors; saved contexts | | x | x |
| the operator's catalogue is as commanded; retired versions' last copies; power cuts and EIO lose nothing; a private chatter is silent; the LAN carries weights | | x | |
| calls, reasoning, schemas, stop strings, counts of tokens, vectors; kept models; owners' files; prompts on disks; leaks; repair with no tracker | | | x |
| schemas and calls, caps on rates, silence in a pause, `catch-up` | x | | x |
| some twenty live trials with bounds; that every fault and attack was tried | x | | |

## The options

| option | why not, or what it gave |
|---|---|
| Port the storm in Go too | Its checks are mostly trials that wait for a state, and are not in its record. A run that proves a port takes 20 minutes of six cores. It answers some 15 turns a second, where the others manage 3 to 5, so only it can do the long check. `checker play`, for separate machines, would keep its record and its judge alive anyway. |
| One swarm with every fault, and both judges in full | Each judge's limits fit its own swarm: `checker.py` allows a turn 14 s, on fast links. We counted some 25 faults and requests for which it would need a new excuse. All would be written by one hand, so the judges would be weaker, and no longer independent. |
| **One driver, two plans** | A plan has its machines, its clients and its odds. Each judge keeps every check on its own plan, and on the other plan checks what no fault excuses. |

Where the two had different forms of one fault, the harsher stayed, or both did. So a power cut is now always silent, an emptied tracker keeps only its key, and every pause counts packets.
Every reference now comes from a node with the whole file and, where a command can ask the same, from `run --file` too.

## What shows that nothing was lost

The judges' lists of forgeries are those from before the merge, and each was planted in a record of the new driver, made on 20d33b70.

| judge | on its own plan | on the other |
|---|---|---|
| `checker.py --doctor` | 38 of 38 caught, over two records, since neither had an event for all | 5 of 5 |
| `check.py --forge` | 21 of 21 | 8 of 8 |

Neither judge gained an excuse. [The outside check](outside-check-8.md) has the runs and their alarms. The drivers went from 2,000 lines to 1,740, and each record's replies are now read by two parsers.

Fifteen of the scripts' 22 `kit.py` files were copies, links or subsets of another, and are now six modules in `test/outside/kits`. The seven that remain differ.
