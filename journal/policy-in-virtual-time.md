# The policy is pure, so that it can be tried by the dozen

**Problem.** One run of `launch-small` takes four minutes and a machine. The scheduler has some sixty constants and a handful of real design choices, and the p99 of one run moves by
4 s from noise alone. Tuning it in the lab would have allowed about twenty guesses.

**Choice.** `schedule` does no I/O: events and time go in, and effects come out. `kestrel-lab sim` runs it, with the real index and placement, on fluid links. A run takes one core for 15 to
100 s, so thirty variants fit side by side. Most figures in the other entries marked *simulated* are from "half": `launch-small` with half the nodes, averaged over three seeds; or from
"cold": `cold-tail` with 150 donors and 60 chatters. The variants were edits to constants or a few lines, and were not committed unless a hash is given.

**Where it misled us.**

- *It had no timing noise.* At 3493495 it gave about 50 s for `launch-small`, and the lab gave 67 s and 59 s. The gap was a real defect, which only the lab could show: see
  [measuring links](measuring-links.md). Afterwards the two agreed to within a few seconds.
- *It started too clean.* The lab's start phase runs on unlimited links, so every donor began by believing in an uplink that it did not have. That alone doubled `cold-tail`'s p99 (28 s against 14 s, once we had
  put it into the simulation).
- *It had a bug of its own.* For ten minutes its reports lost most usage counts, so it ran with almost no prefetching, and we drew conclusions from that. They had to be run again.

So nothing counts until the lab has confirmed it. The figures in [the benchmarks](../docs/benchmarks.md) are all the lab's.
