# Trusted donors repair retired versions among themselves

**Decision.** A withdrawn or replaced version is the swarm's data until its `discard`. Where donors are trusted, its holders count its copies from each other's inventories, and send their own to donors with room in the first halves of their disks. A leaver does the same before it deletes anything. Trackers take no part. This stands.

## The problem

Placement orders copies only of listed models, while a leaver deletes on one anchor's proof. So [two polite leaves and one dead disk](bugs/withdrawn-model-is-never-repaired.md) ended a withdrawn model, beside three empty donors. A newer donor could not even have verified it, since nobody serves a retired manifest.

## Options

| option | why not, or why |
|---|---|
| Index retired versions at the tracker, as staged ones are | It counts best. But a tracker that has lost its folder cannot get their manifests back, its memory would grow with every retirement, and donors would have to serve a withdrawn version to whoever asks. |
| Donors with room look for short versions, and fetch them | Every donor would ask every other, and again anybody could ask for a withdrawn version. |
| **Holders send** | Only holders count. The giver dials, so nobody can ask for the bytes. It sends the manifest with a signed catalogue that lists it, so the taker needs nobody else. |

None but the last was built. Holders that act together choose the same takers, by rank, so they need no leader. A leaver [cannot wait for those](bugs/one-slow-taker-holds-up-a-leave.md), and uses whoever is fastest.

## What a review refuted

- **Repair in every swarm.** By default only the seed is an anchor. Three copies of a version whose file is gone could then never be deleted, and would block later repairs and each taker's `leave`. So only trusted donors give and take, whose copies can prove each other. Among strangers a leaver keeps such copies, and serves them.
- **Repair whatever is retired and not discarded.** A discard ends with the next retirement, so a discarded version would come back to life. The catalogue now records `DiscardedUpTo`, which stops repair and permits no deletion.
- **Repair any version.** A publisher could put 256 versions on every donor. Only the operator's own are repaired, and never a disowned one.

## Cost and limits

A holder asks one donor for an inventory about every 10 s, however many versions it has. With 600 donors a count therefore comes only every hour or two, which is too slow for 15% of them leaving each hour, unless they leave politely. Nothing is evicted for a retired version, so a swarm whose disks are all over half full repairs none. `status` does not show a retired version's fewest copies, only whether donors hold less than three times its size.
