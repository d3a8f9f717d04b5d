# When a retired version's last copies may go

**Decision.** Only the operator's `discard` or an owner's force gives up a last copy. No timer does, and no count stands in for one. This stands.

**Problem.** Donors deleted a replaced or withdrawn version after a week, with no proof, [even with 99% of their room free](bugs/week-deletes-a-replaced-versions-last-copies.md).
The week had bred bugs of its own: [a wrong clock](bugs/wrong-clock-skips-the-week.md), [a missed relisting](bugs/missed-relisting-shortens-the-week.md) and [a late drive](bugs/late-orphan-gets-no-week.md) each shortened it.

| option | why, or why not |
|---|---|
| a longer week | the same loss, later |
| after the week, delete on an anchor's proof | that is allowed at any time when the room is needed, so it gains nothing, and leaves the seed's file as the only copy |
| after the week, delete with no proof, but only for room | a routine release would then destroy an old version that nobody had given up |
| **no timer** | `ages.json`, the orphans' timers and one reason for deletion go. The operator must be told when to discard |

**What else the week decided.**

| what | now |
|---|---|
| a donor's manifest of a retired version | goes once the version is discarded and the donor has none of its slices |
| the operator's records, by which the seed proves and uploads a retired version | stay while the catalogue names it. After a discard, only the last 32 stay |
| slices whose manifest is lost | are kept as a withdrawn version's are. `leave` needs a proof of them, or `--force` |

**A wrong guess.** We first let a donor forget a manifest once 16 later versions were retired. With weekly releases that count is an age, and the slices may be on a drive that is away.

**Telling the operator.** A tracker counted retired room as free until each donor had tried to use it, so `publish` could not foresee a shortfall. Its status now gives that room apart, and the operator's folder knows which old files are gone.
A path or a web address that a later version was published from counts as gone too. At first nothing read the old files, so the advice missed one that was overwritten at the same size, or that a web server had dropped.
It now reads three slices of each, but only when the answer could change the advice. A sample cannot prove a file whole, and reading all of it would make `status` take hours, so the advice also names every version that passed.
Where nobody is enrolled every copy of such a version stays, and otherwise one does.

**A discard of named versions was rejected.** A discard ends at the next replacement, so a donor that is away throughout keeps its copies, and `status` asks for another. A lasting list of names would spare that.
But versions share slices, and a donor that lacks the manifest of a version which is not on the list cannot tell that it holds one of its last copies. A discard of everything has no such case.

**A week of releases.** 200 donors that nobody had enrolled gave six times the size of three models. Each day one model was replaced and its old file deleted, and each night a third of the donors were off.
With no discard, the third release had stayed short of three copies. With a discard whenever `publish` or `status` asked for one, every release had three within 30 s. At first `status` also asked on a night when no copy was missing, so it now waits until one is.
The week was run again once the advice read samples, with every second old file overwritten at the same size. The advice named each of those, and all seven releases had three copies within 28 s, in one run on two cores.
