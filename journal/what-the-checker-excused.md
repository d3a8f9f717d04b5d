# What the checker excused

**Decision, which stands.** A storm starts its swarm only as the guides do, and fails if it did not try what it claims to try. Separate machines cause their own faults from one plan.
[The list of promises](../docs/contributing/promises.md) says what is checked now, and [the lab's page](../docs/contributing/lab.md#on-separate-machines) how to run the machines.

**The problem.** The earlier storms passed 124,617 turns, and missed two broken promises. So we read the documents for promises, and the checker for what it lets pass.

## What the storm let pass

| the gap | now |
|---|---|
| Its trackers ran `--unpaced`, its root key stayed on the server, and its invite did not name the seed. | It does what the guide says. Donors still delete as much: 2,300 to 3,000 slices a storm. |
| An attack that never reached a node counted as withstood. | A storm fails unless each kind of fault was tried and each attack landed. |
| A turn that hung was excused as soon as a fault restarted its chatter, which is about once a minute. | One more chatter in ten is never restarted after its upgrade. It has every other fault. |
| Both trackers were away together only by chance, and never for as long as a chat waits. | Both are paused for 70 s, and then dead for 70 s, under load. Each time a newcomer must be answered. |
| No node was short of processor time. | Any node may get only 10 ms of every 200, and at one point all do. |
| There was one swarm, and it had donors. | A second has none, and a model of the same name. One user chats in both from one folder, and offline, while that model is replaced after every restart of its server. |
| Every node ran one build. | All begin on the last build with protocol 7. Half are upgraded among their other faults, and the rest at least 70 s later. Turns count toward the total only after that. |
| It measured no rates. | Four are read from the network devices: a chatter's download from peers and from a seed, a seed's upload, and a paused donor's. |
| It lacked three of the attacks. | It has wishes through volunteers, using up proofs, and fetching manifests. |

**Why `leave frames unfinished` never landed.** We had blamed the attackers' narrow links, and then holders that cannot be dialled. A log of each step showed the cause. The attack first tries five sizes of frame that are refused,
each takes about 4 s to be hung up on, and the attack lasted 8 to 16 s. It now gets 32 s more and a wider link, and lands about 200 blows a storm.

**What is still excused or not tried.**

- A turn may fail while its own chatter or engine is killed, paused by its owner, banned or out of disk. Most turns with a full disk succeed, since a full cache makes its own room.
- A right turn may take any time under three minutes. The slowest took 33 s.
- Rates are measured after the random faults and not among them, since an attacker's packets would count against a cap. A volunteer's `max-upload`, `--private` and the monthly cap have only their own tests.
- Well-formed nonsense, gaps in QUIC streams and lying stand-ins are only in `test/strangers`.
- A stand-in's newcomer is given the newest invite. **An old invite is no use without a tracker once the seed has lost its identity**, which the storm found at its first try. The invite names the seed by that identity.
  The page on stand-ins says so now. To fix it, a newcomer would have to take a signed catalogue from whoever answers at the seed's address.

## Each new check can fail

Each bug was planted with `go build -overlay`.

| the bug | what the checker said |
|---|---|
| Both caps are doubled, and `pause` leaves the sockets open. | All four rates were over: 179%, 170% and 179% of their caps, and 43 times the allowance of a paused node. |
| Every swarm shares one folder of manifests. | Promise 3: after joining the second swarm, the user could not repeat a chat of the first. |
| The new build refuses protocol 7. | The storm stopped at its start, since no model reached a new node. |
| A chatter hangs after its 200th turn. | Promise 5, 11 times, while 17 turns were excused by a restart. Other chatters than the steady one were caught too, whenever their next fault had to wait for the turn. |
| A slice's file is not synced before it is renamed (separate machines). | Promise 1: all 238 files that were read after power cuts had wrong bytes. |

The trial with no tracker failed by itself, for the old invite, and the demand for blows failed for the unfinished frames. We planted nothing for starved processors. `TestJudge…` has a failing record for each new rule of the judge.

## Storms

| seed | cores | right turns after the upgrade | faults after it | three copies again, of 30 s | minutes | promises and caps |
|---|---|---|---|---|---|---|
| 330001 | 8, of a virtual machine | 48,410 | 697 | 15.5 s | 14.5 | kept |
| 330002, enrolled | 6, of the same | 52,405 | 866 | 20.4 s | 16.2 | kept |
| 330003 | 9, of an overloaded machine | 47,007 | 1,050 | 14.0 s | 23 | **5 was broken** |
| 330004, enrolled | 9, of the same | 34,268 | 1,096 | 18.8 s | 21 | kept |

The first two ran on the product as it was at b722e8b, and the first with a quicker upgrade. The others ran side by side at fdcd2a0. No reply was wrong. No rate was over 108% of its cap, where about 120% would fail.

**330003 found a fault: with no tracker, nobody could start from a seed that had lost its key.** Such a seed signed its new identity into the catalogue, but with no address. So even a new invite named only the old identity.
Both trials without trackers failed for that. A swarm from a plain `kestrel init` did the same once `seed/identity.key` was deleted.
A seed cannot tell a lost key from a folder that was copied to a second machine. It now takes over its predecessor's address in both cases, because a wrong address costs only a failed dial,
and invites name the newest four seeds. `TestASeedThatKeepsLosingItsKeyIsNamedInNewInvites` holds that.

**We ran 330003 once more, with that fix, and it kept every promise and cap** (`sudo make check SEED=330003` at d3ba607, on 9 cores, 16 minutes). It had 40,929 right turns and 775 faults after the upgrade, and three copies again in 10.1 s.
The seed lost its key twice, and all three of its ids were in the catalogue with its address. A newcomer was answered in 1.1 s with the trackers paused, and in 1.2 s with them dead.
Lab runs overloaded eight of those cores from the 7th minute to the 13th, with a load in the thousands. That covers both of those trials and the measuring of rates.

A storm keeps 4.2 to 4.6 cores busy, and the nodes use nine tenths of that. A larger swarm would therefore cost as much for each turn, and shorter rests would change the faults. So the cheapest way to more turns is five storms side by side on 32 cores:

    sudo make check STORMS=5 TURNS=75000 FAULTS=4000

`TURNS` counts only the turns among the random faults, which come at 40 to 50 a second. The trials afterwards run under the same load, and add about 35,000 a storm.
All namespaces share the kernel's table of neighbours, and a storm has 2,600 entries where Linux allows 1,024 by default. The script refuses to start until that limit is raised.

## Separate machines

Before, somebody caused each fault by hand, on victims that the lab did not share, and one machine's record went missing without the judge noticing.

| choice | why |
|---|---|
| Each machine plays its own faults from its kit. | Nothing can go wrong between the start and the end, and the victims are the lab's. |
| A power cut shuts down an ext4 file system in a file without writing its journal. | That loses what a real cut loses, needs nothing from the machine's host, and leaves the recorder alive. |
| A chatter that is to leave for good finishes its turns first. | In a trial on links that were twenty times too slow, the slowest turns were cut off and went missing from the excess. |
| The symmetric links are 35/35, and not 50/50. | With one core, 50 Mbit/s one way kept a virtual machine 35 to 50% busy, and both ways 82%. |

`nine-machines` ran once on nine virtual machines, with 20 MB slices, NAT, 0.5% loss and round trips of 60 ms. It had 17 faults. All 12 turns were right, and all 251 finished slices outlasted their power cuts.
The worst excess of the crowd was 9.7 s against the lab's 7.3 s, and of the day 22.6 s against 57.3 s. With so few turns that shows only that the tool works.

We also played `sixty-machines` in namespaces on one machine, with a quarter of its rates and of its slices' size, and no delay. **On a host with ten times more work than cores, no turn ended:** the seed sent 14 of its 50 Mbit/s, and left before the model was out.
On a quiet host, for the crowd's first 150 s, the seed sent 47 Mbit/s and three first turns ended, where the lab had ended one by 140 s. So read how busy the machines were before blaming the swarm. The whole scenario has not yet run on 64 machines.

## Changes to existing tests

These are the changes that [the last check](outside-check-4.md#changes-to-existing-tests) had not judged. For the renames we compared, commit by commit, the numbers, comparisons, units of time and calls that fail a test
in the lines removed and added, and read each difference. We also looked for checks that some words are *absent*, which a reworded message would satisfy for ever, and found none that had gone stale.

| commit | change | as strict? |
|---|---|---|
| be3ff41 | A refusal that blames the operator must name a real change. With `--enrol`, only enrolled donors count as holders. | Stricter. Without the flag the count is as it was. |
| ddb3f60 | The totals of traffic must reach 97% of what the device received, and not 95% of five chunks. | Stricter, since the device has received more than five chunks. In eight runs on a busy machine they were 98.5 to 100.6%. |
| 5cf876b | That test waits for the totals instead of sleeping 2 s. | Yes for the amount, since the node is paused. It no longer bounds how soon the totals are written, which is not promised. |
| 5cf876b | Three other checks stop racing their node. | Yes. Counting whole slices by asking the node trusts the node, but notices a new slice sooner. |
| b722e8b | Waiting for a catalogue waits for its manifests. | Stricter. The old clause could not be true. |
| The renames and rewordings, from b9fb67f to a1755c0 | Names, comments, messages, and one assignment to a line. | Yes. No limit, seed, wait or assertion changed. |
| 79df955 | The usual time in `make hostile` is the median of five trials. | Yes. The limits are the same, and an attack is still judged by one trial. One lucky or unlucky usual trial no longer moves the bar. |
| 9ce5bcf | A lazy donor delays the repair of a small slice by 8.5 s, and of a real one still by 40 s. | Stricter. |
| 107cf25, beca5a2, 520ac10, 8f395e4, 197ccf0, d7e9d2c, dddeee0, 8904396, 24ca8c0, 9914b88, 75e51ad | Tests follow a new call or share a helper. | Yes. |
| 211ad13 | A test waits for its liars to save their vouchers before it stops them. | Yes. Only the set-up changed. |
| 0f83351 | The tests of replays let the tracker sweep while time passes. | Yes: the times and checks are the same. A cookie now does outlive its 30 s while the tracker is paused, and a new test says so. |
| 4d9c0b6 | A test's tracker also handles the rest of a request. | Yes. No expectation changed. |
| 09040d0 | Attackers that are told of no holder land no blow, and do not crash. | Yes. A thorough storm still demands blows of each attack. |
| 9590fb1, e00c6ba, 9c88100, 07d3b33, 9260ad8, 30eed72 | More renames, and harnesses that gained an option. | Yes, by the counts above; we did not read them line by line. |
| f639971 | With a patience of one, a draft is shown by a repeated ask, and not by a guess. | Slightly looser for that one case, but not a fault test. The logits are compared as before. |
| 43e7f24, 770e477, 5ed0f77 | Expected values follow a new order of eviction, and the tests of removed code go with it. | Not fault tests. |

## A second reading

Somebody who wrote none of the checker read these changes line by line. For the renames that meant every word that differs.

| commit | change | as strict? |
|---|---|---|
| a60d02e | Separate machines play their own faults, and the judge excuses a hang-up in a power cut. | Yes. It is excused as after a kill, and a storm cuts no power. |
| fdcd2a0 | The judge excuses a turn that an upgrade cuts short. | Yes. An upgrade is a `leave` with no pause, and is excused in the same words. Both excuse any error but `no reachable holder`, which is wide. A short storm upgrades nothing. |
| fdcd2a0 | The default `--limit` rose from 15 to 30 minutes, and `TestShortStorm` used the default. | **Looser, and now restored:** the test asks for 15. A thorough storm keeps 30, since its upgrade now comes first. |
| fdcd2a0 | A short storm may ask the second swarm three times, in case its tracker was slow. | **The new check had a hole, now closed.** It threw away up to two wrong replies of any kind. It asks again now only after exactly the previous version's reply. |
| fdcd2a0 | Steady chatters, starved nodes, no tracker, three attacks, and paced trackers. Faults count only from the last upgrade. | Stricter. Steady chatters are extra, so as many are restarted as before. |
| fdcd2a0 | The storm's invite names the seed. | As the guide has it. A node can now lean on the seed while trackers are away, but the watchers that judge a tracker can reach nothing else. |
| older | Any error that named llama.cpp was excused while the engine was being killed. | **Now stricter.** Only `llama.cpp stopped unexpectedly (signal: killed)` is. `TestJudge` has an engine that aborts, and one that cannot start. |
| 09040d0 | Attackers that are told of no holder report no hit. | Yes. A short storm never demanded hits, and a thorough one still does. |
| f639971 | With a patience of one, a draft need not guess. | **Made good.** A new case with a patience of two must guess. With every draft but the first forbidden, all 13 variants made one to four guesses, the same in each run. With a patience of one, three made none. |
| 0f83351 | The tests of replays sweep each second. | Yes. They no longer try a replay after a pause, where the product now keeps the cookie on purpose. |
| 211ad13, 4d9c0b6 | A wait for a voucher, and the rest of a request. | Yes. The helper still reports that the fast path did not handle everything. |
| 07d3b33, 9260ad8, 30eed72, dc09a31 | New tests, and options for their harnesses. | Yes. The one loop that changed covers the same three minutes. |
| ec01bd2, a1755c0, 9590fb1, 4e4753e, e00c6ba, 9c88100 | Renames and messages. | Yes. No number, comparison or wait differs. |
| ea86ece | A waiting chat goes before a prefetching one only at a seed. | It follows a change of policy, and is not a fault test. Both orders are now pinned. |

**The seed that takes its predecessor's address (d9ae27e)** is sound for one seed. A node dials all the seeds of an invite at once, so the dead ids delay nobody. With two seeds it has three limits, which we found by reading and did not try:

- The address is that of the seed that was listed last, which may be the other seed's.
- A seed that is behind its tracker's router gives the inherited address to the tracker too. If that is wrong, nobody outside can dial it. `--advertise` mends both of these.
- Dead ids are never removed, so four lost keys push a living older seed out of new invites.

`TestShortStorm` took 240 s and 219 s with `-race`, on 23 cores that had other work. Most of that is spent waiting. All of `make test` took 345 s at 08ea48b.
