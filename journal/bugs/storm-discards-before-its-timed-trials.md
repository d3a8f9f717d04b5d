# The storm ran `discard` before all its timed trials, and never checked a retired version's last copies

**Fixed.**

**Found by** two reviews of changed tests.

**How it showed.** From the side model's fifth version on, the storm's operator ran `discard` after every change. So no repair was timed as it is by default, when a retired slice makes way only on a witness's word. A donor that deleted last copies would have passed.
The storm also excused a leaver for keeping a slice, if the other holder's disk had been rotted and had no manifest for it.

**Cause.** Both were added to make a failing storm pass. The excuse hid [a real bug](lost-retired-manifest-stops-leave.md). The `discard` answered one real fault of the test, but went much further.

That fault is in the last repair, after a third of the donors have died. The rest have room for four copies of the lasting models, and a long storm retires more than fits in the fourth. The test then demanded room that only the loss of last copies could give, which D18 forbids.
In a storm of nine donors and 300 faults, the six survivors had 2,052 places. Three copies of the listed models needed 1,740, and one of each retired slice 356. The repair stopped exactly 44 copies short, and the tracker said `no room`.

**Fix.** The workload is again what it was at cb4b95a, and the excuse is gone. Just before the last repair, the checker does that sum from what the disks hold. Only if it is negative does the operator run `discard`, and the bound stays the same. The report says when that has happened.

The census now follows every slice. A donor that deletes the last copy of a version that gets retired breaks promise 4, unless it runs the older program, its owner has given `--force`, or that `discard` has been run.

**Cost.** None.

**Test.** `TestShortStorm` fails on a build whose donors need no witness for a retired slice: one such run lost 12 last copies. `TestJudge` has the rule.
