# A donor with terabytes

**Decision.** A donor takes orders while it checks its disk, and works on 4,096 slices at a time wherever it need not compare them all. It keeps no index on its disk. This stands.

**Problem.** With 200,000 slices a donor peaked at 522 MB, and its `leave` at 943 MB. After every start it followed no tracker until it had read everything, which is nine hours for 4 TB on a hard disk.

**Orders.** The donor already checked an ordered slice at once, so nothing needed the wait. A copy still counts only once it has been read in this run.
An index that is trusted after a clean stop would count copies sooner, but could not tell a disk that was swapped or rolled back.

**Memory.** One donor had 200,047 slices of 1 kB in ten models, beside a seed and a tracker. The figures are the peaks of resident memory in single runs, and include 33 MB of the program's own file.

| | `donate` | `leave` |
|---|--:|--:|
| before | 383 MB | 672 MB |
| rounds of 4,096 slices, no second table of files' times, and garbage held to a quarter of the heap | 225 MB | 230 MB |
| folders listed a part at a time | 207 MB | 224 MB |
| and at most 4,096 slices in a batch of the check, which gained nothing that shows | 219 MB | 223 MB |

The first three changes were not measured apart. In the heap's profile, `leave`'s plan had taken 170 MB, and the table of times 20 MB. The store's index takes about 60 MB, or 300 bytes a slice.

**What remains.**

- A later run, with a heap profiler and on busier cores, peaked at 214 and 235 MB. The rest is spread over several lists of all hashes, of 6 MB each.
- Without the program's file the table's last peaks are under 190 MB, but the donor crashed under `prlimit --data=200000000`, which also counts what is mapped and never used. No limit on resident memory was tried.
- A lowered `disk` and `--force` still compare all slices, at about 1 kB each.
- The garbage collector is set at the start, so a donor that grows large within one run keeps the default until its next.
- Slices that are not checked yet are repaired elsewhere if they are below three copies.
