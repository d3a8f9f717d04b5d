# Can the store, the donor and the volunteer's commands be made much smaller?

**Decision.** Not under their present promises. Of about 42,000 lines, a reading of three quarters found about 290 that could go, and they have. This stands until a promise is given up.

**Problem.** The product is over its budget, and this part is nearly a third of it. One reader for users' files was expected to save 1,300 lines, and recording facts in place of inferring them 1,100.

## What was counted

`deadcode`, and a search for names that only tests use, found nothing. Runs of five repeated lines were nearly all lists of imports. The figures below are net; those of rows that were not built are estimates from reading.

| candidate | expected | found | outcome |
|---|--:|--:|---|
| the seed's two readers as one | 300 | about 105 | built. `Origin` now reads replaced versions too |
| one reader for all users' files | 1,300 | under 200 | not built, since its first step fell short |
| one lookup, one verification and one reader of lists in the store; one test for the same file or disk; smaller repeats | 200 | about 160 | built |
| one helper for "end this task when a check fails", written six times | 250 | 19 | built, as `ctxtime.Watch` |
| a folder's id in place of guesses about mount points; one mark of privacy; one file of state | 1,100 | about 50 | not built |
| making way for an order through shedding's dispatcher | 150 | about 50 | not built |
| one helper for files that are saved when they change; one for backing off | 100 | about 15 | not built: each helper is as long as what it replaces |

**Why one reader saves so little.** The four readers already share their reading, their time limits and their syncs. What differs is what a missing file *means*: damage for a listed model, nothing for a replaced one, a fetch for a chatter, and a lost copy for a donor. That is most of their lines, and would move to the callers.

**Why a folder's id saves so little.** The guesses are how folders without an id are read, and those must open for ever. They would become the migration. A donor's claim is already such an id.

## Mechanisms that seemed dispensable

Each was looked at for removal with its tests, and stays.

| mechanism | lines | what would be lost |
|---|--:|---|
| taking an old folder's models for the owner's | 35 | a guest's chat could evict a header or dense weights of the owner's, against I1 |
| clearing a removal's mark after an older build has pulled the model again | 20 | `rm --withdrawn` could [delete the current version](bugs/rm-after-going-back-deletes-current.md). Keeping does not cover it, since such a pull is not recorded as kept |
| a mirror's estimate of its room that has no source | 35 | [repairs would find no room](bugs/mirror-keeps-room-for-slices-with-no-source.md), against D24 |
| leaving orders to donors that have spare retired copies | 110 | [last donated copies would go first](bugs/last-donated-copies-go-before-spare-ones.md) |

## What would pay

Only a change of promise.

| change | lines, roughly | cost |
|---|--:|---|
| a name stays on one version until it is pulled again | 1,100 | new conversations no longer upgrade by themselves |
| [a forced donor deletes in one fixed order](trackers-plan-deletions.md) | 1,000 | more last copies are lost while the seed is down |
| only one process may use a data folder | 200 | `host` and `donate` cannot share one |
| chunks from a web server are not kept across a stop | 280 | C4: the slices in flight are fetched again |

**The wrong guess,** for the third time after [`retain`](what-is-kept.md) and [the first search](why-the-product-grew.md), was that code which grew by fixes must repeat itself. A first count by eye gave 1,100 lines, and the edits gave a quarter of that: a shared helper needs its own comment, and its callers keep their reasons.
