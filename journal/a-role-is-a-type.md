# A role is a type

**Decision: each role has a type of its own, which embeds only what it shares with other roles. The chatter's work is in
package `node/chatter`. This still stands.** The commits are 5c4a491 and 80df5f7.

## The problem

One type, `node.Node`, was the tracker, the seed, the donor and the chatter. It had 106 methods, and a field was nil in the
roles that did without it. So calling `Chat` on a tracker compiled, and calling `Leave` on a chatter compiled and then
crashed. Two thirds of the package served only the chatter.

A chat was hard to follow too. It reported its version and its notice through two values in its context. A third value let
a wrapper around the pager find the chat's estimate of its wait, and another wrapper around the chatter logged failures.

## The options

| option | why it was or was not taken |
|---|---|
| Keep one type, and move the chatter's methods behind an accessor. | The accessor returns nil for three roles, so the compiler still knows nothing. |
| The chatter's package imports `node`, and starts itself. | `node` would have to export its tasks, its resources and its lock. |
| **`node` starts every role, and gives the chatter the running parts.** | Taken. The tracker and the donor already worked this way. |

A donor lists models too, and takes slices from its owner's chatter. That code went to a third package, `node/inventory`.
All roles still share one `node.Config`, and each ignores the fields of the others. We chose not to split it: only six of its fields are for
one role alone, and the commands, the owner's limits, the lab and the tests all fill it in one place for any role.

## What changed

| | before | after |
|---|---|---|
| most methods declared on one type | 106 (`Node`) | 39 (`chatter.Chatter`) |
| values in a chat's context | 3 | 0 |
| lines of product under `internal/node` | 4,323 | 4,890, of which 312 more are comment lines |

A chat now takes `chatter.Callbacks`, and the engine reports what it acquires through `engine.Request.OnAcquire`.

## A mistake on the way

The first version gave the inventory the plain client of the trackers, and not the client that falls back on a seed. Both have
the same methods, so it compiled. `TestNewcomersStartFromTheSeedWithNoTracker` caught it before it was merged.
