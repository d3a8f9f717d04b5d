# One owner for what is kept

**Decision, which stands.** The pure package [`retain`](../internal/store/retain/retain.go) says why a slice is kept and whether it may go. Only it can make a permit, and the store's one deleting function takes nothing else.
The rules are those of [whom to trust](whom-to-trust.md). The code did not get shorter.

## The problem

Each deletion had guards of its own. Whether another swarm needs a slice was asked in the sweep, in making way, in shedding, in eviction and in quarantine, in three different forms.
The store had nine exported functions that deleted files, and trusted each caller: `RemoveIf` took any function as its guard, and `Trim` deleted a donor's last copies with none.
`Store` had 141 methods. No rule of the donor could be tested without a swarm, so each had only the tests of the bugs that had been found in it.

## Options

| question | tried or weighed | outcome |
|---|---|---|
| How is a deletion checked at its moment? | The store calls back, and the donor gathers all its facts again | Rejected on reading: one fact reads a file's time under the very lock that the store then holds |
| | **The permit is bound to the catalogue's stamp and the proofs' age** | Chosen. The catalogue is read first, so an unchanged stamp shows that the facts belong together |
| Does the plan own the order of use? | Its own list and map | About 150 more bytes for each slice, by calculation |
| | No change to the order, with dense weights skipped in each search | Each eviction would walk the whole cache to find a model's last expert |
| | **It is lent the store's lists, and may move dense slices back** | Chosen |
| Is the mark "obsolete" needed? | Derive it in the donor | The room is reported at each heartbeat, which would go over every slice |
| | **Keep it, for counting only** | Chosen. It no longer allows anything |

A permit was at first for a slice. That was wrong: evicting an abandoned download would also have deleted the file in quarantine that it was to replace, which may be a last copy. So a permit says which file it covers.

## How it was switched

1. Folders written by 0c4d4d6 and 9144a3cb were recorded. Their donors have the only copies of a replaced and a withdrawn version.
2. Seeded random cases test the promises, 200,000 of them in about a second. Of 21 guards that were then taken out one at a time, the tests missed one, on orphans, and gained a promise for it.
3. Commit e99469f7 took each decision both ways, under the tests of the store, the donor, the pager and the nodes, and in `storm/storm.py 5401 150 --tight`.

| decisions compared | tests | storm | different |
|---|---|---|---|
| a cache's victims, and its order afterwards | 1,869 | 7,185 | 0 |
| a donor's deletion for room, by order or by force | 3,211 | 2,479 | 0 |
| what a sweep does with a slice | 314,044 | 164,726 | 0 |
| whether a slice may be put to witnesses | 2.8 million | 2.8 million | 0 |

So none of those runs reached the differences that are meant:

- Every donor's permit lapses with its catalogue, unless the owner has forced it. Before, a slice whose week was over was deleted even if its model was listed again during a wait for the disk.
- An eviction's three witnesses are counted again by the permit.
- A forced cap keeps a file in quarantine if deleting abandoned ones is enough.
- `rm` goes on past a file that cannot be deleted, and then reports it.

## The wrong guess

About 1,200 lines were expected to go.

| | before | after |
|---|---|---|
| lines in `store` | 5,679 | 5,614 |
| lines in `donor` | 2,411 | 2,279 |
| lines in `retain` | | 823 |
| methods of `Store` | 141 | 43, and at most 31 on each of its parts |
| methods of `Donor` | 89 | 82 |

The repeated guards were a line each. Most of the donor is the search for witnesses: whom to ask, how long to wait and when to try again. Shedding and making way now share one function that asks, but each keeps its own rounds, since an order waits for the one and nothing for the other.
Named facts and nine new types cost more lines than that saved. About 60 of the lines after are for other changes: late anchors, mirrors and staged models.

`leave --force` still deletes a stopped donor's files without a store, and so without a permit. A permit would check nothing there: a forced one rests on no fact, and imported files are not among those that the command lists.
