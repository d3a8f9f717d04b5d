# A donor with terabytes

**Decision.** A donor takes orders while it checks its disk, and works on 4,096 slices at a time wherever it need not compare them all, and on 16,384 where it must. It keeps no index on its disk. This stands.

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

That still missed 200 MB, by up to 35. `test/outside/disk/large-donor-memory.py` now repeats the measurement, and these came next. The megabytes are of the live heap, in profiles taken at its peak.

| change | gain |
|---|--:|
| passes that last, such as the scrub, the watch on files and the sweep, hold a pointer to each slice instead of its hash | 27 MB |
| the order of the first check is kept by 6 bytes of each hash | about 10 MB |
| an entry has one time instead of two, and a pointer for its unverified chunks | 9 MB |
| `WholeBytes` no longer copies every slice into a growing list | 40 MB of garbage at each call |
| a lowered `disk` first sorts 48 bytes for each slice, and then compares 16,384 at a time | about 190 MB, by calculation |

| peak of resident memory, single runs | before | after |
|---|--:|--:|
| `donate` | 218 MB | 166 MB |
| `donate`, with `disk` lowered to a tenth | not run | 174 MB |
| `leave`, which took 130 s | 223 to 235 MB | 176 MB |

**The enforced limit** is one on the process's data. An idle program has 127 MB that is mapped and never touched, which is why it once crashed under a limit of 200 MB, so the script adds that, and subtracts the program's own file.
It is stricter than a limit on resident memory, since the heap's freed pages stay mapped: it found `WholeBytes`, which no profile of the live heap had shown.

**More cores.** That passed on two cores, and failed on 13. We expected a larger heap, but the donor ended in `pthread_create`. The C library maps 8 MB for each thread's stack, which the limit counts, and a donor has a thread for each core and for each of 16 syncs.
The figures are peaks of `donate` at its start, in single runs on a loaded machine, where the limit was 260 to 276 MiB mapped.

| change | processors | mapped, MiB | resident, MiB |
|---|--:|--:|--:|
| stacks of 512 kB, set in `main`. A collection during the packages' start had already made 14 large ones | 32, on two cores | 361 | 182 |
| stacks of 256 kB, set as the first packages start | the same | 300 | 185 |
| garbage held to 15%, at most four processors, and `Len` without a list | 32 cores | 258 | 157 |
| garbage held to 12%, unchecked slices listed by 12 bytes, and a digest for each file's version | two cores | 224 | 140 |

The changes within a row were not measured apart. The script then held on 32 cores, with 144 MB for `donate` and 156 for `leave`, and on two with 154 and 159.
Holding garbage to 12% about doubles the collector's work for each byte that a large donor allocates, which was not measured under uploads.

**`--force`** took 386 MiB. It kept five maps with a place for every slice, and every tracker's answer. Forcing a part at a time was rejected: [donors that are forced together](../internal/store/retain/settle.go) exchange promises among all of their slices.
It now keeps one sorted list of hashes, to which inventories refer by position, and works out the rest when it orders them. That takes 163 MiB, and holds under the limit with `--shrink --force`.

**What remains.**

- Making way, and so a forced donor whose slices are nearly all retired, still keeps about 300 bytes for each retired slice, by calculation.
- Among over 16,384 slices, one that becomes scarcer during a round moves back only within its own part. It still needs its anchor's proof.
- A seed proves 128 slices a second to a donor that is not trusted, so that one's `leave` takes 26 minutes.
- The garbage collector is set at the start, so a donor that grows large within one run keeps the default until its next.
- Slices that are not checked yet are repaired elsewhere if they are below three copies.
