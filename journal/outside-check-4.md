# Checking the fixes for wrong answers and for strangers

**Decision, which stands.** The fixes since 55b2be3 for wrong answers, lost data and harm by strangers hold, and so does the new limit of `make hostile`. Somebody who wrote none of them checked that. The check found four faults
in the product, which are fixed, and tests that had become less strict, which are strict again. [Three things were left open](#what-was-left-open), and have since been settled.

## Faults found

| fault | how it was found | fix |
|---|---|---|
| A chat that only the seed served ignored `--max-download` from about 20 Mbit/s: it took 586 Mbit/s under a cap of 20. | Reading every place that asks for chunks. The cap's test used a pull from four holders at 600 kbit/s. | aa56fb4. Chats from a seed, a web server and donors then took 103 to 107% of the cap in their first 8 s. |
| Two attacks slowed a chat more than an honest crowd does. | `make hostile`, after the scheduler had improved. | [The five busiest](the-five-busiest.md) |
| Four networks could starve a chat by naming one sponsor. | Reading, and then a script. | the same page |
| A volunteer allowed a subnet as many handshakes as a tracker does. A mob that kept dialling used all 8 cores, and a first chat took 2.1 to 3.0 s, against 1.5. | `make hostile` missed at 1c46748 (1.99 times), and a profile showed handshakes. | A volunteer allows a subnet 40 a second. The slowest chat took 1.5 to 1.6 s in four runs. |

## Each fix, from outside

| what was wrong | what was seen now |
|---|---|
| A replaced or a thief's model answered | Every storm replaces a model under restarted trackers and steals a key, and demands the right version. |
| llama.cpp's last turn failed offline | The storm no longer restarts such a chatter first, and every repeat worked. |
| Joining a second swarm lost the first one's models | In network namespaces, the first swarm's model ran offline afterwards. |
| Names with no disk had copies deleted | With donors enrolled, six or twelve names left every slice at least three copies. `make check ENROL=true` is new, and runs the whole storm so. |
| `publish URL` signed a mixture | A server that swapped the file and kept its Last-Modified was refused. |
| One stranger's wishes starved a launch | A chat of 7.2 s took 21 to 22 s at dddeee0, and 8.2 to 8.4 s after f6eb299. `kestrel peers` ranks the stranger first. |
| A lying downloader flooded a 20 Mbit/s link | On kernel links the donor sent 19 Mbit/s. A call's round trip was 33 ms, against 12 ms beside honest downloaders. |
| One stranger used up the proofs | A new model reached the floor in 4 s with the attack, as without it. |
| One connection held 8 MB of the seed | It holds 65 kB. |
| `--private` lasted one command, and a cap of 300 kbit/s did not hold | The tests pass. The device received 5 MB in 150 s, where the cap allows 5.6, and 5.8 MB were counted. |

We also took 35 protections out, one at a time, and ran their tests. Tests failed for 29. Of the other six:

- Three had no test, and have one now (ddb3f60): the acknowledgements that a connection gives its governor, the headers in the totals of traffic, and a donor's slices of another swarm.
- Two are backed by a second protection: comparing Last-Modified, and telling the disk which experts a turn is using.
- The pace of handshakes at a small tracker was rewritten, with a test, in 2622a0c.

## The limit of `make hostile`

The change of limit (36f5818) is sound. The seven attacks that met 1.5 times keep it, the limits of 5 and 15 s are there, and a miss does exit with 1. Honest load does miss the old limit: sixteen chatters slowed a chat 2.5 to 6.5 times.
Two things should be known. The second bar is measured in the same run, so it moves with the scheduler and from run to run, between 4.3 and 6.5 at one commit; the 15 s are what bounds it. And at a launch the usual load is itself slow, so there the 5 s bind, and not the 1.5 times.

## Changes to existing tests

| commit | change | as strict? |
|---|---|---|
| ad8ba5c | The storm no longer restarts a chatter before the turn that it must repeat. | Stricter. |
| 479d34e, 1cf37df | The storm demands the right version. Tests start trackers without `--new-swarm` unless they need donors. | Stricter. |
| fa00eb6 | Early orders are looked for in the tracker's status, and as needless repairs. | Stricter: donors discard the orders that the old check counted. |
| fac553e, 02d4e48 | Tests' peers send heartbeats, since a silent peer is no longer relied on. A fuzz test counts silent peers too. | Yes. |
| 36f5818, 7b40a7b | Bars for attacks; borrowers that pass their trial; nonsense sent to live nodes. | Stricter, apart from the change of limit above. |
| 9e3834a | The test of names with no disk enrols its donors. | Yes, for what is now promised. Without enrolment the attack works, as SECURITY.md and `status` say. |
| 59089b0 | A dial to an unproven IPv6 address is allowed, over UDP. | Looser than the test that found the hole. SECURITY.md states the exception. |
| 1b0eea5 | A failed command may change the count of traffic. | Yes: every other file is still compared. |
| f17d7b8, 6ee3681 | The tests in `test/` turn the fill and the usage profile off. | Yes, since neither existed before. The storm runs with both. |
| c7bb2cf, d2b6464, d8e8e84, c1e4981, f6eb299 | The governor's and the scheduler's harnesses follow the transport. One script's crowd grows from 8 to 30. | Yes. That script still needs a referral, and still checks that a private peer is never named. |
| 2622a0c | A stranger dials again when it is shed, and tests of removed code are replaced. | Yes, but for one: nothing checked any more that one subnet cannot take all of a tracker's handshakes. It is back (9e42c56). |
| d4f463e, bbf0b07 | The load test waited 15 s more before it looked for failed lookups. | **No.** A small crowd is checked at once again (9e42c56). |
| 5c4a491, and the rewording after it | Tests call the new types of the roles, and expect the new messages. | Yes, in `test/`. The reworded tests of the packages were not read. |
| 1333c5d, 9bb15cb, c985f77, e4bbc2d | The engine's tests follow its new reads, batches and order of eviction. | Yes. The fault test among them now needs the child's own hashing. |

## What the storm excuses

A turn may fail if its own chatter or engine was killed, paused, banned or out of disk, and only while that lasted. One excuse had no condition: any turn with the changing model could say that it had been replaced or withdrawn.
Now that must be true (be3ff41). This is what remained, and [a later page](what-the-checker-excused.md) closes most of it:

- The storm does not measure rates, which is why it missed the download cap. Nor does it use `--private`, or a second swarm.
- Its attackers' links are so slow that `leave frames unfinished` lands no blow. We blamed holders that cannot be dialled, and attacking each apart changed nothing. `make hostile` does land it.
- While its chatter, the network or both trackers are in trouble, a replaced version may answer, if it says so.

## Runs

All were on virtual machines of 8 cores.

Each storm had 26,000 to 28,500 right turns, over 500 faults and no wrong reply.

| storm | seeds | promises | three copies again, of 30 s |
|---|---|---|---|
| dddeee0 | 270101 to 270103 | kept | 15.8 s in the first |
| with enrolled donors, from aa56fb4 to 1c46748 | 270104, 270105, 270107, 270109 | kept | 22.0, 18.6, 20.7 and 11.3 s |
| b1041b9 | 270106 | kept | 20.6 s |
| 1c46748 | 270108 | **4 was broken once** | **between 30 and 37 s** |
| 5d07183 | 270110 | kept | 12.4 s |
| 9f6afae | 270108, three times, to find the cause | kept in two; the third was stopped after its repair | 16.3, 16.2 and 18.4 s |

`make hostile`, as the most that any chat was slowed. No chat failed, none under attack took over 10 s, and the tests of `test/strangers` passed each time.

| commit | scene | the honest crowd, which is the bar | the six like a crowd | the seven, whose bar is 1.5 |
|---|---|---|---|---|
| dddeee0 | launch | 3.2 | 2.0 | 0.7 |
| | settled | 6.3 | 5.3 | 1.4 |
| f6eb299 | launch | 3.6 | 1.8 | 0.4 |
| | settled | 3.6 | **5.1** | 1.3 |
| b1041b9 | launch | 3.8 | 1.8 | 0.6 |
| | settled | 5.4 | 3.1 | 1.4 |
| 1c46748 | launch | 2.5 | 1.0 | 0.4 |
| | settled | 5.6 | 3.3 | **2.0** |
| 5d07183 | launch | 4.2 | 1.4 | 0.5 |
| | settled | 5.2 | 4.6 | **1.57** |

## What was left open

All three are now explained: [the late repair](late-repair.md), whose cause was not the one that we suspected; [the miss by a hair](hostile-bars.md#the-usual-time-is-a-median); and [the slow chat](false-leaders.md). This is what we knew then.

- **One repair was late.** Donors began to make room about as soon as usual, but some slice was still short after 30 s. That machine was slow: its turns took twice as long as usual. The record does not say which slice it was, so the checker now does. Three more storms on that seed did not repeat it.
  We suspect an order that went to one of the lying donors, which adds 40 s.
- **`make hostile` can miss 1.5 times in a settled swarm by a hair:** 1.50 to 1.57, in the last full run, and in one of three shorter ones. The chats then took 1.2 to 1.7 s, as they do under the most harmless attack.
  The busy networks upload without a cap, so one of the usual chats can take only 0.8 s. We left the test as it is. A usual time from several trials would be steadier, and somebody else should check that change.
- **Beside four honest chatters at a launch, a chat can be slow.** The slowest of four took 7 s at dddeee0, and 6 to 22 s in five runs since f6eb299. Alone it takes 1.5 s. No bar covers that, and we have not looked for the cause.
