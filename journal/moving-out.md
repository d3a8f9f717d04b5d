# From slices to one file, in place

**Decision (stands).** `export --move` makes the file at its full size and under its final name, with holes. It writes up to 256 MB of slices, reads them back, syncs, imports them, and only then deletes the cache's copies. The first slice goes last.

## The problem

`export` needs room for a second copy, which the owner of a 320 GB model seldom has.

## Options

| option | |
|---|---|
| a temporary name, and a rename at the end, as `export` does | Temporary files are deleted after a kill, and here they would be the only copy. The lists of imports would have to follow the rename too. |
| a record of the steps that are done | It could disagree with the file. The file is its own record: a slice that verifies there is not fetched again, though it is [written again](bugs/repeated-move-trusts-failed-write.md) unless it is known to be saved. |
| one list of imports, rewritten at each step | That is 38 MB, 1,280 times, for 320 GB. Each step has its own list, and one replaces them at the end. |
| **the final name, with the first slice last** | An unfinished file begins with zeros, so no program takes it for a model, and the next move knows it. |

A file system without holes, such as exFAT, needs the whole size at once, and the move then fails before it has deleted anything. Slices that this machine also keeps as a donor free no room.
