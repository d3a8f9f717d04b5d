# One order decides what a donor deletes first

**Decision.** `retain.Donor.Place` gives each slice a place, from what the donor has been told of its other copies. A lower cap, the headroom, making way and `--force` all go by it. It permits nothing. This stands.

## The problem

Shedding, handing on, making way and forcing each had a sort of their own. Outside tests found five bugs in what those left out: a seed's copy, a mirror's model, an import's double, and other donors that were deleting at the same moment.

## The order

| key | first | last |
|---|---|---|
| what may be lost | nothing, since an import doubles the file; then a discarded slice; one that keeps a sure source; one that three donors of higher rank have; one whose origin has proved others of its version; one that any donor keeps; one that an unenrolled donor keeps; one that a donor has but may delete; one whose source is only presumed | a last copy |
| what it is | a damaged file; a retired slice; a staged one; a released one | a mirrored one |
| other donors, up to three | three | none |
| undecided holders that outrank this donor | many | none |
| other donors that outrank it | many | none |

A source is sure if the deletion needs a proof anyway. The word of [one donor](bugs/force-takes-an-import-for-a-safe-copy.md) or [three](bugs/force-takes-three-imports-for-a-safe-copy.md) will not do, since it may be about imported files.

The last key is what keeps donors apart. All donors rank a slice's holders alike, so its three highest give it up last, and no message passes between them. Where that is not enough, a donor looks each batch up again between its proofs and its deletion, and puts back a slice that has become scarcer. A forced donor also [settles with the others by marks](bugs/donors-forced-together-lose-slices.md), and then [needs a proof of each slice](forced-caps.md).

## What we tried, and guessed wrong

- **Most copies first, with rank only for ties,** as the finder suggested. We dropped it on paper: if ten hot slices have six copies and the rest have four, all six donors begin with the same ten.
- **Any known source is as good as any other.** A reviewer refuted that for `--force`. Two donors with the only copies of a withdrawn model would each delete on the other's word, and keep slices that the seed has. Hence the grades of risk.
- **A web address is a source.** The model may have been taken down, which is just when the copies matter. `--force` asks it instead.
- **One proof stands for a version, and a tracker's word for a seed.** An outside test [refuted](bugs/force-takes-one-slice-for-a-version.md) [both](bugs/force-trusts-a-seed-whose-file-is-gone.md).
- **A fixed order can starve.** The old shuffle let a donor get past slices that no anchor would prove. Now the plan doubles after each fruitless round beyond the second, while deletion still stops at the need. That [was too slow](bugs/lowered-disk-crawls-beside-a-lost-file.md), so a seed's refusals are remembered too.
- **Rank always matters more than the count.** With no anchor, `--force` then left one slice at two copies while it kept another's fourth. An older test caught that, but only in one run of four.
- **Planning afresh after each second look** would never end beside two trackers that disagree. A round therefore records only changes for the worse.

## Cost

One more lookup for each 16 slices that are shed. `--force` may wait 23 s for an origin that does not answer, and spend as long again on proofs.

A paused donor can ask nobody, so [it refuses `--force`](bugs/paused-force-deletes-last-copies.md). With `--delete-last-copies`, one that gets no answer takes doubles first, and then retired slices. [The opposite guess lost data](bugs/force-keeps-a-discarded-version.md).
