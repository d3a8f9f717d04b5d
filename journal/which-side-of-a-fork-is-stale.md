# Which side of a fork is the stale one

**Decision.** A catalogue says since when its changes have been signed in a copied folder, without a tracker's confirmation. One side outranks the other only if that covers all the other's changes since the fork and not all its own, and its folder has not been restored since. A rival's replacement is heeded unless it is outranked. Its revocations, bans and withdrawals always are. This stands.

## The problem

Two histories give the same pair of catalogues. In one, the swarm replaced a model, and a restored server then signed something else. In the other, the server signed something else, and a spare machine then replaced the model. The old version must stop in the first, and go on in the second, where nobody has the new one. Each of two fixes chose one answer, and so caused the other's bug.

## The options

| option | why not |
|---|---|
| Suspend only beside the operator's folder. | A second tracker hands out the old version, and the server stops for a spare's change. |
| Suspend only in a folder that looks copied. | A snapshot does not. |
| Each tracker records the last catalogue that it confirmed. | This was the plan. But a restored server that hears from nobody confirms its own fork after two minutes, with no step by the operator. A second tracker that has just started has confirmed nothing. |
| Date each change, and believe the earlier side. | Checking a catalogue needs no clock today. An operator may also prepare the new server first, and then publish on the old one. |
| **Sign whether a tracker had confirmed the folder.** | Chosen. Whoever signs in a stale folder cannot have had that from a tracker that knew better. Every node reaches the same verdict, and stores nothing. |

The field marks the unconfirmed changes, so a rival from 82c33128 is never outranked. A snapshot does not look copied, so its changes are never outranked either.

At first every folder marked such changes. But then 82c33128 could not sign after even the first `publish` of a new swarm, and a restored server could outrank what the original folder had published while `host` was stopped.

## What it costs

- 82c33128 reads a catalogue that has the field, but does not sign after it.
- To repeat the swarm's last changes in a restored folder, before `host` has started, no longer gives the very same catalogues. It takes a `catch-up`, like any other change.
- If neither side outranks the other, every tracker suspends the version until `catch-up`. Chats fail with an error, and none gets a wrong version.
- The verdict is wrong if all the swarm's changes were signed in a copy with no tracker sure of them, and the original folder then comes back and signs, or a snapshot confirms itself alone and signs. The replaced version is handed out until `catch-up`, marked as unconfirmed, as every reply is while a tracker knows of a rival.
