# Why the product grew, and how little could be deleted

**Decision: the product stays at about 67,800 lines, up from 50,500. A search for dead and repeated code found only 163 lines to
delete. To be much smaller it would have to lose features or comments, and we removed neither. This still stands.**

## The problem

The new features were meant to be paid for by deleting what was no longer needed. They were not: the product grew by a third.
This command counts it:

    git ls-files 'internal/*.go' 'cmd/kestrel/*.go' | grep -v _test.go | xargs cat | wc -l

## Where the lines are

A line counts as code if Go's scanner finds any token on it other than a comment. The packages that support tests are
`llamatest`, `nodetest`, `trackertest`, `indextest` and `loopback`.

| lines | at 55b2be3 | at 2bdb536f | growth |
|---|---|---|---|
| code | 39,119 | 49,974 | 10,855 |
| comments | 4,883 | 9,469 | 4,586 |
| blank | 5,256 | 6,708 | 1,452 |
| packages that support tests | 1,233 | 1,603 | 370 |
| **all** | **50,491** | **67,754** | **17,263** |

So a quarter of the growth is comments, which were [rewritten as whole sentences](plain-words.md). Nearly two thirds is code, and
that is spread over every part. It includes the lines that one assignment to a line and named conditions take, which we did not count apart.

| code in | growth | the largest things that are new there |
|---|---|---|
| `network` | 1,685 | [sessions over datagrams](datagram-sessions.md), which are 962 lines |
| `cmd/kestrel`, `cli` | 1,500 | [sharing from home](sharing-from-home.md), and [several swarms](several-swarms.md) |
| `peer` | 1,491 | [filling the link](filling-the-link.md), and more of the scheduler |
| `engine` | 1,321 | [drafts](drafting-ahead.md), [lookup tables](lookup-tables.md) and sample chats |
| `standin` | 1,247 | all of it: [stand-ins for the trackers](stand-ins.md) |
| `tracker` | 960 | [enrolled donors](enrolled-donors.md), and bearing overload |
| `model` | 803 | [usage profiles](usage-profile.md), and lookup tables |
| `node` | 726 | [forecasts of speed](forecasting-speed.md) |
| `httpd` | 637 | the page that offers a release |
| `store`, `wire` and the rest | 485 | |

## What each search found

| search | what it found | lines deleted |
|---|---|---|
| `golang.org/x/tools/cmd/deadcode`, from `cmd/kestrel` | Nothing. It did report a function that we planted. It counts an exported method as used if reflection could reach it. | 0 |
| fields that nothing reads, options that nothing sets and methods that nothing calls, by `go/types` | Seven fields, one option and one method. The same commits merged a second list of used slices, a list of measures, two loops over slices, and the last two copies of `sleep`. | 49 |
| runs of six lines that appear twice | One real case: a sleep that ends with its context, written in eight packages. It is now `ctxtime.Sleep`. The other pairs in the product are lists of imports, constants, fields or a test model's metadata. | 39 |
| reading about two thirds of the product | Three ways to read an extent of zeros (30), four loops that follow the catalogue (16), two readers of a model's headers (16), and two ways to save a key (13). | 75 |
| `go fix`, and the linters `unparam`, `dupl` and `exptostd` | One unused parameter, and nothing that the standard library would shorten. | 0 |

Naming about 85 conditions and splitting the remaining multiple assignments added 133 lines. Splitting the types that had over 50 methods added 38.
So the whole pass made the product 8 lines longer. Its changes to the scheduler, to placement and to the simulation left the output of `kestrel-lab sim` the same, apart from
its running time, on `launch-small`, `mishaps` and `rotten-copies`.

Our wrong guess was that 17,000 new lines, written quickly, would have left thousands of dead ones behind. The linter already
refuses unused private code, and a design that lost had been removed when it lost.

## What is still written twice

Merging any of these would change behaviour, or cost more than it saves.

| two things | why both stay |
|---|---|
| `linkspeed` remembers the link's capacity, and `chatter/speed.go` remembers the last download's speed. | A swarm can be slower than the link, so the forecasts would change. |
| `progress.Roughly` and the `roughly` of `kestrel status` both round a duration. | They print different words. |
| A stand-in's client and the trackers' client both report what a node holds. | They batch and split their reports differently, so the bytes on the wire would change. |
| The synthetic engine reads a model's file with code of its own. | It is the reference, and must share no code with the swarm. |

A few names are in the product only for tests or the lab: `broker.Serve`, `ipc.Load.Stock`, `Engine.Logits` and package `manual`.
Moving them would lower the count and delete nothing.

## Types with over 50 methods

These counts include embedded methods. Nine fixtures in `_test.go` files are still over 50.

| type | before | after | what became a type of its own, or moved |
|---|---|---|---|
| `standin.Client` | 68 | 33 | It holds the trackers' client, and no longer embeds it. |
| `node.Chatter` | 63 | 49 | Helpers went to the `fetcher`, the `resolver` and the `disk`. |
| `schedule.downloader` | 60 | 49 | `originPolicy` |
| `schedule.Scheduler` | 57 | 49 | `WebEvents` |
| `tracker.Tracker` | 56 | 48 | What concerns one peer went to its `session`. |
| `child.model` | 56 | 45 | `kvCache` |
| the lab's `run.swarm` | 56 | 49 | `eventLoop` |
| the simulation's `node`, and three types that embedded it | 67 to 84 | 49 at most | `chat`, `donor` and `tamperer` |
| `exchange.webServers`, and the checker's `swarm` | 51 and 53 | 50 | Small helpers became plain functions. |
