# How a catalogue shows its descent after any number of changes

**Decision.** A full list of ancestors drops its oldest stamp only once a tracker has confirmed a later version. Until then it moves one to a second list. A discard is renewed only while the list reaches back to it. This stands.

## The problem

A catalogue names 256 ancestors, and a node assumes that it descends from anything older. So 257 changes in a restored folder passed for a descendant of the swarm's catalogue, and silently undid whatever the backup lacked.

## The options

| option | why not |
|---|---|
| Stop assuming descent. | Every node that was away for 256 changes would be stuck, and nodes of earlier builds would go on assuming it. |
| Refuse the 256th change while the folder looks restored. | A snapshot does not look restored. |
| Refuse the 256th change since a tracker last confirmed the folder. | This was the first plan. It breaks a script that makes 300 invites while `host` is stopped, and the change that it refuses may be a ban. |
| **Keep the old end of the list, and drop the middle.** | Chosen. Nothing is refused, `Follows` is unchanged, and earlier builds are protected too. |

Keeping only the one confirmed stamp was a wrong guess. A confirmation is noted at the next change, so the swarm usually has a version just after the noted one, and that would have been dropped first. Hence 128 stamps stay at each end.

The last agreed version is in `history/provenance.json`, and is believed whatever the files' times are, since an older value is only more careful.

## What it costs

At first the middle was simply dropped, and [a node that held one of those stamps split the swarm](bugs/many-unconfirmed-changes-split-the-swarm.md). They now go in `more_ancestors`, which has room for 2,048. Earlier builds do not read that, which [split such a node of theirs off](bugs/many-changes-split-off-an-earlier-build.md). Those builds are [now refused](dropping-old-protocols.md), so it is always the oldest stamps that move.

A tracker can be wrong, if every node with the newer catalogue stays away for 256 confirmed changes. Those nodes then do lose their branch. The bound on a discard is for that case: the later model keeps its week.
