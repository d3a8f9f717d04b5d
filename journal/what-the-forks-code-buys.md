# Can a simpler rule replace the code for forks?

**Decision, which stands.** No mechanism goes. Each was taken out in turn, and each then brought back a wrong answer or a failed chat that tests guard against. All of them together have about 1,100 lines, and `internal/model` is 2,600 over its aim of 9,700.
`publish.Folder` went from 128 methods to 81, by giving its tickets, names, records, history and notes types of their own. That saved no lines.

## The problem

[Records](catalogue-as-records.md) had failed to shrink this code. Once [every start counted as a restore](every-start-is-a-restore.md), the guess was that the special cases for restores could go.

## The trial

Each row changes one to three lines, by `go test -overlay`, at cae19238. It runs the tests of package `publish` but seven slow ones, and for the rivals those of `metadata` too. The lines are rough counts, with the callers.

| change | lines that could go | tests that fail | what a user would get |
|---|--:|--:|---|
| no interim catalogues | 450 | 19 | A ban, while the seed is down, also announces a version that nobody has, and chats fail. |
| no rivals | 330 | 10 | A restored server hands out what it has heard is withdrawn, and a stolen key comes back. |
| no folder looks restored | 110 | 10 | A restored seed takes a replacement back, and a thief's ancestors bring back a tracker. |
| every folder looks restored, and so believes none of its own releases to be new | 90 | 28 | Nothing waits for the seed, as in the first row. |
| no precautions | 65 | 3 | A ban or a revocation that the operator has just repeated is lifted. |
| `catch-up` never asks about a release | 150 | 3 | A spare's stale change undoes a release that people use. |
| it always asks | 80 | 2 | A question, where the answer is known today. |

Only the last gives no wrong result. It was kept, since a program that runs `catch-up` would then fail where it works today.

## Replacements that were reasoned about, and not built

| rule | why not |
|---|---|
| A replacement stays staged until the seed signs its release. | It would save about 370 lines. But the signing key may be kept off the server. And the seed would have to sign at its start, which forks a restored folder, or else serve the old version until it has heard from the swarm, for up to two minutes. |
| Sign an interim catalogue with every change that has a waiting version. | It saves only asking the trackers. The joins stay, and one absent file would hold every replacement back. |
| `catch-up` takes the swarm's side, and replays the folder's commands on it. | It might save 400 of the join's 800 lines, and needs no precautions. But stored folders have no log, so the join would stay for them, and for a swarm that is itself split. |
| `host` joins forks at once, so nobody needs rivals. | A second tracker, a theft and a join that needs the root key all last until the operator comes. |

## Dead and repeated code

A search by types, over the whole product at f0c5211a, looked for functions that nothing calls, fields that nothing reads, and options that nothing sets. Of its 258 rows, nearly all were llama.cpp's structures, keys of maps, fields of JSON or templates, and methods that a library calls. The rest, under 100 lines, serve the lab or the tests, such as `Folder.Slice` and `Folder.Add`. A second reading of `publish`, `metadata`, `catalog` and `hosting` found 33 lines to merge. What mentions an earlier version there reads stored catalogues or folders, and so stays.

## What stands in the way

About half of `internal/model` is GGUF, manifests, hashing and a node's library, which have no special cases to lose. The rest follows from two promises: a stale folder may sign while no tracker answers, and a replacement may be signed while no seed runs. Giving up the second would remove the first row. Giving up the first would remove no row, since a snapshot can still fork.
