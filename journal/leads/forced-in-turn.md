# Forced deletion in turn: other runs, and leads

cf893f54 had [a fix that was then undone](../bugs/donors-forced-together-lose-a-retired-version.md). This compares it with dd2982e7. Each has a withdrawn and a current model of 101 slices, and the withdrawn one's file is deleted. One run of each program, unless a row says otherwise. The three finds list their own runs.

| case | cf893f54 | dd2982e7 |
|---|---|---|
| both withdrawn, seed dead, three forced in turn to 36% | no loss, 12.2 s | no loss, 2.2 s |
| a mirror that fits, seed alive | whole, 0.2 s | whole, 0.2 s |
| the same, seed dead | whole, 10.1 s | whole, 0.2 s |
| the same, and nobody enrolled | whole, 15.1 s | whole, 12.2 s |
| the current model's only donor forced, a keeper frozen | no loss, 10.2 s | 15 left to the seed alone, 8.1 s |
| the same, the tracker frozen instead | 91 left to the seed alone | the same |
| a force to 95%, then a plain cap of 55% | met in 0.5 s | met in 0.5 s |
| three plain caps of 40% at once, seed dead | no loss; not all met in 35 s | the same |
| one of three forced to 55% | 91 current slices deleted, and fetched again by 36 s | none deleted |
| current model on three of four, all forced to 14% (in the journal) | 17 withdrawn slices lost | 73 |
| `repairs-make-forced-donors-lose-a-retired-version` | held in five runs | not run |

## Leads

- With the tracker frozen, a donor gives up the current model's only donated copies, and keeps withdrawn slices that have three. That is not new.
- One run of `forced-donor-keeps-a-spare-retired-model-and-the-current-one-is-lost` ended as dd2982e7 does. Something may bypass the new order now and then: `overlooks`, or `trimObsolete` between `Process.apply` and `Donor.Force`.
- Not tried: headroom, the repair bound after a death within the 30 s, staged versions, imports, web origins, slow links, large models, and a restart within the 30 s.
