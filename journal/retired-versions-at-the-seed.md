# What a seed keeps, proves and uploads of a version that is no longer listed

**Decision.** The operator's folder keeps a retired version's records for its week, while it is among the last 32, and while the swarm still lists it. The seed serves whatever the announced catalogue lists. It also uploads every replaced version that it proves, and no withdrawn, discarded or disowned one. This stands.

## The problem

The folder deleted a version's records in the same step that replaced it. Only a list in the seed's own folder remembered the file, and only for proofs. Four bugs came of that. Donors deleted their last copies on a proof of bytes that nobody could fetch. A restored seed proved nothing, because the guide does not back that list up; that was found twice. And while a replacement waited for its file, the swarm listed a version that the seed had forgotten.

## The options

| option | why not |
|---|---|
| Donors keep the last donated copy for its week, whatever the seed proves. | A swarm with room for one version could then take no new one for a week without `discard`. |
| Give the replaced versions to the seed's `Origin`. | That holds files open, so deleting a 320 GB file would free nothing. It also reports a missing file as damage, and an old file may rightly be gone. |
| Have the seed keep retired manifests in its library, as donors do. | The library wants a signed catalogue that lists each. A restored or upgraded seed has none. |
| **Read replaced versions by name, from the records that proofs use.** | Chosen. The seed opens the file for each read, and computes a slice's chunk hashes at its first upload. So it also works for versions that 82c33128 retired, of which only the seed's list is left. |

The first draft kept only the last 32. Forty models that are quantised again in one day would have pushed eight out within their week, so age counts too.

## What it costs

A retired version's records stay in `operator/models`, and so in backups: about 40 MB for a model of 320 GB. The seed opens each replaced version's files every 10 s, to see whether they are there. A file that was overwritten in place is still offered, and each slice of it is dropped when its reading fails.

## What is left

A disk that is rolled back to a snapshot forgets that it has announced a version. If that version's file is also away at the next start, the seed holds it back, and the swarm returns to the earlier one until the file is there.
