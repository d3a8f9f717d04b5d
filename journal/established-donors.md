# Which donors count

**Decision.** A new donor is on probation, and its copies count only once it has fetched a slice on order and passed audits.
This stands, but it does not stop a stranger who borrows its proofs. [Enrolment](enrolled-donors.md) does.

**The problem.** A donor's copies counted from the moment that it reported them, and identities are free. Sixteen identities with no disk showed
as 16 copies and none at risk, while five honest donors were given nothing to keep. They answered "busy" to audits and hung up every 5 s, which wiped their records.
Twelve that passed each challenge on to a real holder were named as witnesses, and honest donors deleted copies until a fifth of the slices had none.

**What we built.** A donor begins on probation. It is a source for chats and may help in a rush, but its copies do not count, its tasks hold back no
order, and it is never named as a witness. The tracker gives it one *trial* order. When it has reported that slice and passed two audits it is established, and the tracker
signs a *voucher* for it. The donor saves the voucher and shows it to every tracker. A donor that cannot be given a trial, because it has every
slice, is established by passing every audit for ten minutes on one connection.

A record with anything against the peer now survives a redial, and hanging up during an audit counts as no answer. A suspect that drops all its claims is
still let off, since its disk may have been wiped, but its voucher is then void on that tracker.

## How a tracker learns that a donor is established

Only the tracker that donors follow gives orders, and no tracker keeps anything on disk. These options were weighed on paper; we built the last.

| option | why not, or why |
|---|---|
| each tracker saves its own list | The other trackers never order anything, so they would count no copy until they took over. A wiped tracker would be as blind. |
| believe a donor that says that another tracker ordered its copy | The attackers said just that. |
| believe those that are there while the tracker catches up | Anyone who stays connected is there at the next restart. |
| audits alone, for long enough | Every restart would show an empty swarm for that long. It remains as the way in for a donor that has every slice. |
| **a signed voucher that the donor carries** | Trackers still keep nothing and never talk to each other. It costs 96 bytes in a Hello and one signature check. |

## Trials

In a new swarm everyone is on probation, so trials must not wait for each other: with a shared window, eight idle identities would stop the swarm from ever starting.
Instead each donor has one trial at a time, for the neediest slice that a volunteer is free to send. Trials that must come from the seed or from busy holders are limited to
eight a second, and drawn by network, so 250 names on one network have the chance of one. `TestNewSwarmFillsBesideNewcomersThatSitOnTheirTrials` covers that.

### A donor with no room

A full donor used to get no trial, and waited the ten minutes. We took that for rare, since such a donor has a voucher. Then the checker's seed 270331 failed: a donor with at least 130 slices stayed on probation with no order out.
The storm's rot spoils one file in three, the voucher included. Rotten slices used to be deleted, which made room for a trial. They now stay in quarantine, and where nobody is trusted the rest of a disk fills with retired versions.
The storm's logs were not kept, so that is inferred. `TestAFullDonorWhoseVoucherIsDamagedCountsAgainAndDeletesNothing` shows the same state. We first blamed the new limits on a launch's trials, which leave other models' slices free for one.

| option | why not, or why |
|---|---|
| trackers remember whom they have established | They restart too. |
| the trial takes a retired version's room | It would cost a copy and need an anchor, and a disk that is full of listed slices would still wait. |
| establish a full donor by a few quick audits | Claims alone would then count again. |
| **order a slice that the donor already has** | A tracker never sees the fetch, only the answer and the audits. So a liar must do just what it had to before. |

### A donor that stops during an audit

A node closes its store a moment before its host. An audit that came in that moment was answered with "I lack it", which made the donor a suspect. If it came back with nothing listed to claim, its voucher was void.
That hung one test in 7 of 180 runs on an overloaded core, and the tracker's log had just seven such answers. A node that is stopping now says that it is busy, which counts like hanging up.

## Measured

One run each, on a 32-core machine that was busy with other work. The lab's swarms start from nothing, so every donor in them went through probation.

| | result | bar |
|---|---|---|
| the 16 diskless names, with five honest donors | the honest ones made their copies | three of each |
| the 12 that pass challenges on | no slice under 3 real copies, the same as with no liar | 3 |
| `kestrel demo`, from its start to three copies of 15,010 slices | 27 s | 90 s |
| `kestrel-lab run scenarios/tight-repair.yaml`: the longest repair | 45 s | 90 s |
| `kestrel-lab run scenarios/donor-exodus.yaml`, in which a tracker restarts: the longest repair | 45 s | 300 s |

No turn was wrong or failed. The p99 excess was 17 s in `tight-repair` and 52 s in `donor-exodus`, where earlier runs gave 19 and 40 s. We did not run the old code beside it, so we cannot say
whether the 12 s is noise. When a fifth of the donors went at once, some slices had only the seed for a while, as before.

## What an attack now costs

Claims alone get nothing, however many names make them and however often they redial. To have false copies counted, each identity must

1. follow the tracker, take its trial order and report it, or else stay connected for ten minutes;
2. answer every audit for as long as it wants to count, for which it must keep the data or fetch each sample from a real holder; and
3. have addresses on two networks, to supply the three witnesses that an eviction needs, once donors span three networks.

That is cheap for someone who writes a client for the purpose. Such a liar is established in seconds, can then claim every slice, and can get real copies deleted
when disks fill up, for as long as some real holder or the seed is there to borrow from. No audit can tell a copy from a fast path to a copy, and we stop here.
The seed's file is the defence against losing a model. A tracker that lies can also vouch for liars to the other trackers.

We considered counting only the copies that were ordered. Honest donors hold many that were not: they fetch slices in a rush, and come back with old disks. And a
liar can report ordered copies as easily as others.
