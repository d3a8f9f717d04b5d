# Which side of a fork is the stale one

**Decision.** No node guesses. Each heeds what every rival has revoked, banned, withdrawn or replaced since the fork, until `catch-up`. A tracker keeps its earlier catalogues, so that it knows what came before the fork. This stands.

## The problem

Two histories leave a node with the same two catalogues.

1. The swarm replaces a model. The server's disk is then rolled back, and the operator signs a ban there.
2. The operator signs that ban. Somebody then replaces the model in a copy of the folder from before the ban.

The old version must stop in the first. It should go on in the second, where nobody may have the new one. But a disk image is the original in every byte, and a tracker that hears from nobody confirms either side in the end. So all that is signed or saved can be the same, and no rule is right in both. A chat that fails, and names the remedy, is better than one that gets a replaced version.

## The options

| option | why not |
|---|---|
| Suspend only beside the operator's folder. | [A second tracker handed out the old version](bugs/second-tracker-hands-out-what-it-knows-is-replaced.md). |
| Suspend only in a folder that looks copied. | A snapshot does not. |
| Suspend only if the tracker has confirmed nothing since the fork. | A restored server confirms its own fork after two minutes alone. |
| Date each change, and believe the earlier side. | An operator may prepare the new server first, and then publish on the old one. |
| Heed a rival only once a volunteer has it. | A second seed may be all that is online of the true side. |
| Sign since when a copied folder has gone unconfirmed, and ignore that side's replacements. | Built in 906584b4 and 2c789d90, and removed. |

The last passed every script that we had. Within minutes an outside test found the history that we had thought too rare. A server that has once been moved publishes while `host` is stopped, and is later restored. The second tracker took the true side for the stale one, and gave three newcomers the old version. A stale original folder still stopped the model.

## Keeping a refused change from getting out

If the stale change never left its folder, nobody would have to judge it. Two prototypes tried that on the real programs.

| prototype | what happened |
|---|---|
| The seed asks the trackers first, and keeps a replacement to itself if one has a rival. | The chat of `refused-change-stops-a-model-at-the-second-tracker` worked. In its twin, the true server publishes while `host` is stopped, and a spare gives the second tracker a ban. All six newcomers of two runs then got the replaced version. |
| `publish` replaces nothing unless a tracker answers. | The three scripts can no longer make their change. But if `host` starts before `publish`, the restored server's own tracker answers, and the model stops as before. It also forbids what the guide allows. |

In the other two scripts, the stale seed starts while no tracker is up. To mend those, a seed would have to withhold every replacement for as long as the trackers are down. An up-to-date spare would then hand out the old version in the very outage for which it is kept.

The twin also showed [a race](bugs/seed-keeps-its-folders-side-of-a-fork-to-itself.md) that gave the old version with no prototype at all.

## What it costs

A replacement in a stale folder [stops that model](bugs/refused-change-from-a-spare-stops-a-model.md) until `catch-up`, which `/healthz`, the log and the chat's error all name.

A tracker stores as many catalogues as the newest names ancestors, usually 256. A node that lacks the one at the fork, as a donor does, also heeds a replacement or a ban that its own side has undone.

## The long walk

`go test ./test -run UndoesAChange -walk.rounds 12 -walk.seed 7` passed with these rules, on four busy cores. The walk through the guide's steps took 144 steps in 407 s. The one that adds killed commands, revoked donors and changes that are made too early took 204 steps in 847 s. Neither rotates a key, or has a second tracker.
