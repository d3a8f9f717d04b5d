# Enrolled donors

**Decision, which stands:** an operator can enrol donors by named invites. From the first enrolment on, each enrolled invite counts as one donor, and nobody else
counts toward the floor or witnesses a deletion. The other donors are planned as a second pool, with no floor. A swarm that enrols nobody counts every donor, but [evicts nothing to make room](bugs/1.8-strangers-have-copies-evicted.md).

## The problem

[Probation](established-donors.md) asks a donor to fetch one slice and pass audits. A stranger can do both with no disk, by passing each challenge on to a real holder.
Six such names on one address were established in 4 s. They claimed a whole model, and when a second model needed room, the tracker named them as witnesses.
Honest donors deleted their copies, down to two; with two addresses, down to one. Status showed nothing at risk throughout.

No audit can stop this, since a proof shows that a peer can get the bytes, and not that it keeps them. Sealing each copy for its holder, as Filecoin does, would
show that, but a sealed copy cannot be served quickly. Limits by network only set the price, which was two addresses. So someone must vouch for the donors, and the
operator is the one whom everybody already trusts.

## The choices

These were settled by argument, and by the tests named. Only the outcome below was measured.

**How a donor is named.** Listing donors' ids in the catalogue would need each donor to send its id to the operator, and again after every reinstall. Named invites
already existed, are proved in every handshake without being shown, and can be revoked. So enrolment is one more list in the catalogue, and needs no new message.

**One invite, many identities.** An invite can leak, and its holder can make any number of names. We could have let all of them take copies, and counted one for each slice.
That would have crossed the limit of two copies in a network, in every count and every choice of a donor. Instead one donor counts for each invite: the first
established one, until it stops being active. The price is that someone with two machines needs two invites. Status reports the others, which is how an operator learns of a leak.

**Revoking.** If a revoked invite simply left the list, revoking the last one would make strangers count again, just when the operator is under attack. So a
revoked invite stays on the list and counts for nothing. Only `kestrel enrol --remove` shortens the list.

**Copies for the others.** They are most of a public swarm's uplink, so they must still be filled.

| option | why not |
|---|---|
| one count: enrolled copies below the floor, and all copies above it | while the floor is unmet, as it is after the first enrolment, the others get nothing |
| one planner, which prefers enrolled donors below the floor | strangers' false claims and stalled orders still enter its sums: the seed's window, a holder's fan-out, and the slices that are too busy to evict |
| **two pools, each with its own sums, planned in turn by the same code** | chosen; the second has a floor of zero, and waits for the first but never the reverse |

When we let the counted pool wait for the other's copies, twelve strangers that sat on their orders kept a new model at no copies
(`TestStrangersThatSitOnOrdersDelayNoEnrolledDonor`). The cost of two pools is that each makes five copies without pacing where it has room, so a launch moves
up to ten rather than five. The added ones are extras, which wait behind every chat and repair. We have not measured a launch with enrolment.

**Who checks a witness.** The donor that deletes, from its own handshake and its own signed catalogue, so a lying tracker gains nothing by naming strangers. It needs three different
invites. [Ranking](../internal/wire/floor.go) still makes simultaneous deletions safe: take each invite's highest holder, and the top three of those are outranked by at most two other invites.

A donor that is not enrolled ranks below all that are. Otherwise, with three enrolled holders, it could give up only the quarter of its slices for which it ranks last. That opens a race with
its own enrolment, in which it is a witness while it deletes. So a donor that does not know that it is enrolled refuses to be a witness, and an eviction is dropped if the catalogue changes during it.

## The outcome

Six donors hold 61 slices six times over, the strangers join, and a second model is published. Each figure is from one run of
`go test -v ./test/strangers -slow -run Diskless`; the first row's are from the same test at 55b2be3.

| fewest real copies of the old model | no strangers | six names, one address | twelve names, two addresses |
|---|---|---|---|
| nobody enrolled | | 2 | 1 |
| six donors enrolled | 3 | 3 | 3 |

With enrolment the new model also reached three real copies in each run, and status counted six donors.

## What is left

- Where nobody is enrolled, strangers are still counted, though they can no longer [have copies evicted](whom-to-trust.md). Status, the guide and SECURITY.md say so.
- An enrolled donor that lies, or the thief of its invite, is one false copy of the three.
- A donor that has not yet received the catalogue goes by its old one, and a hostile tracker can withhold the new.
- Strangers can still claim copies in the second pool, so that its honest donors are given fewer. That costs speed, and no slice.
