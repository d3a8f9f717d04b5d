# A long manifest, a crowd and a slow host

**Decision.** A tracker sends long manifests a few at a time. It tells the others that they are in line, and names volunteers from whom they may take it meanwhile. This stands (434ed627, 0dab3f91).

## The problem

A manifest of 15,000 slices has 480 kB. Sent to a hundred chatters at once over 1 Mbit/s, it came to each at less than the 2 kB/s for which a node waits, and [91 gave up](bugs/crowd-shares-a-manifest-until-all-give-up.md).

| that bug's script, on kernel links, one run each | failed | answered |
|---|--:|--:|
| all at once | 91 | none within 150 s |
| a line | 0 | 21 within 150 s |
| **a line, and copies from volunteers** | 0 | **all 100, within 140 s** |
| the same, after the change for slow neighbours below | 0 | 97 within 150 s |

We had expected the line to be enough. But at that pace the last would have waited for twelve minutes, and a chat waits about ten for such a manifest. That bound keeps a lying tracker from holding a chat for ever, so it stays, and time in line counts against it.

## How many at a time

A tracker does not know its link's rate. A fixed number would choke a slow link or throttle a fast one with distant peers. So there is one place for each 32 kB/s that the manifests are moving together, which grows within a few round trips where the link has room.

Slow readers could make any link seem slow. So there are always eight places, and eight subnets always get one each. The next place goes to a subnet that holds fewest, and a reader that takes nothing for 15 s loses its own.
At first only the subnets were sure of places. A tester found that one reader on 128 kbit/s then kept a fast neighbour behind the same carrier waiting for 31 s, at an idle tracker.

We rejected answering "busy, ask again" without building it. A hundred askers who repeat that once a second take a tenth of 1 Mbit/s, and are served in no order.

## Copies from volunteers

The catalogue has the manifest's hash, so any copy will do. The tracker names up to three sources of the model's first slice. The asker keeps its place until it has the manifest, so a liar costs it nothing.
A volunteer gives one copy at a time, within its upload cap and under its governor, and a subnet gets four and then one a minute. A private node neither asks nor gives.

## What is left

- Nodes of ed313c81 would give up in a line, so they skip it, and a crowd of them still fails as before.
- [Eight readers at once](bugs/eight-slow-readers-hold-up-every-manifest.md) that each take under 32 kB/s still make an idle tracker keep the next in line, where only a volunteer can help it. A short trial for each asker, which ends unless it is fast, would tell a slow link from slow readers. It is not built.
- Eight places on a link below 128 kbit/s each get less than 2 kB/s.
- A long catalogue, and a manifest from a stand-in, still go to all at once.
- The host sent 17 MB in the third run, of which one manifest is 0.5. We did not divide the rest.
