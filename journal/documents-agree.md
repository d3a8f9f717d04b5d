# Where the documents disagreed, and which side gave way

**Decision.** An outside reading of 82c33128's manual found 25 places where two documents disagree, or where a guide promises flatly what the list of promises excuses.
The product keeps the stronger promise wherever it can. Elsewhere the sentence was rewritten to be true, without a new caveat beside it.

## The product gave way

| subject | what changed |
|---|---|
| The old file of a replaced version | The guide said to leave it, and the known issues said to move it. The seed now uploads what it proves, so the guide is right. |
| A conversation keeps its version | It failed once donors needed the room. It now goes on for as long as the seed has the old file. |
| No limit | `unlimited` and 0 were each refused somewhere. |
| Three copies survive the seed and two donors | `status` says so only of copies that the operator has vouched for. |
| A ban on a LAN | See [its page](bugs/known-banned-address-is-served-on-its-lan.md). |

## The words gave way

| subject | why the product cannot keep the flat promise |
|---|---|
| Only an anchor's proof deletes a copy | A retired version has no anchor once its file is gone. It would fill the disks for ever, so `discard` and the week end it. |
| A conversation keeps its version "to the end" | The operator may withdraw a version or delete its file. The promise is now that the version never changes in silence. |
| Donors keep "at least one copy" of a retired version | The seed's file is that copy. A second would hold up repairs and protect nothing. |
| A limit applies "at once" | The node obeys at once, but deleting gigabytes needs proofs, and those take time. |
| Nobody can have others dial a third party | [Hole punching is such a dial](bugs/9.17-dials-at-third-parties.md). |
| The order of an upgrade | Any order works. The guide's order is now advice, with its reason. |
| The longest wait | A chat must not fail while a slow link is delivering its slice. |
| "Exactly the reply" | llama.cpp's arithmetic differs between machines. |
| Every byte "stays", and nothing that has arrived is lost | The owner's cap comes first, and bytes that are not yet checked cannot be kept. |
| Repair ends within a stated time | A copy needs room on another donor. |
| 1 GB is "always" free | Other programs fill disks too. Kestrel can only store nothing there, and free what an anchor proves. |
| With no tracker "only repair waits" | `status` and relaying are a tracker's own work, and a newcomer must reach somebody. |
| Overloaded trackers drop no peers, and nobody behind a provider's NAT is shut out | Any limit that stops a flood from one address also binds a crowd at one address. |
| A ban takes seconds, and a new conversation gets the newest version | A machine that reaches nobody cannot hear of either, and must go on answering. |
| `publish` offers a model "at once" | A version that nobody can supply must not replace one that works. |
| One unchanged reply keeps the version, or else 400 | A history with no known reply cannot be told from made-up examples, which must work. |
| `publish` warns of a lack of room, and a withdrawal lasts | Only a running tracker knows the room, and publishing again is the documented way to undo a withdrawal. |
| The weights used longest ago go first | Every turn needs a model's dense weights, so its experts go before them. |

Two were left alone. A mirror keeps every model within its `--disk`, which the same command line states.
The brief's promises have no exceptions, while the list gives them those of the rows above; taking them out of the list would only make it false.
