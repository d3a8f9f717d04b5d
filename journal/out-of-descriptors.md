# A node that has no file descriptors for a while

**Decision (stands).** Whatever opens a file for a chat, a pull, an import or an export waits up to a minute for a descriptor, in `durable.AwaitDescriptors`. The rest of the node then sees a slow disk, which it already copes with. A command waits as long for a running kestrel that cannot accept its connection.

**The problem.** The storms lower a node's limit of open files for up to 12 s. Every turn that then needed a slice failed at once with `too many open files`, [in check](leads/record.md) [after](outside-check-6.md) [check](outside-check-8.md), and promise E1 has no such exception. The failures had five forms:

| where | what happened |
|---|---|
| a slice's file could not be made or read | The chat failed, even in the middle of its reply. |
| the store's folder could not be opened to be synced | A round of slices that had just arrived was dropped, and fetched again. |
| llama.cpp's pipes, the presets, the records of conversations | The chat failed before it began. |
| the table of sockets could not be read | The owner counted as another user, so a pull through the API was refused. |
| `serve` could not accept a connection within 3 s | `run` said that the folder was `in use by another kestrel`. |

| option | |
|---|---|
| repeat the whole chat | It cannot once the reply has begun, and it mends none of the last three rows. |
| wait in the pager, which has the chat's context | Each try wastes the chunks that made the store open the file, and syncs still drop slices. |
| keep descriptors in reserve | A limit that is lowered, or a system whose table is full, takes the reserve's place too. |
| **wait at the open** | One rule, with no state. It cannot be cancelled, as a hung disk cannot. |

**A trial.** Three clients used one `serve`, on both engines, while its limit was lowered every second or two, for 0.2 to 4 s, to as few as three files, and at most three more than it had open. Each chat was compared with the whole file's.

| | faults | chats | other commands | what failed for lack of descriptors |
|---|--:|--:|--:|---|
| the first fix | 84 | 94, all right | 207 | `rm` 7 times and `import` once, at opens that did not wait yet |
| with those | 58 | 64, all right | 171 | one `list`, which had its answer, asked again, and met the next fault. It now keeps the first answer |
| with that | 75 | 58, all right | 117 | nothing |

Two copies in the first run also failed because slices had gone, probably through the `rm` beside them. Opens that only a starting node, the operator's commands or a background save makes still fail at once.

**The limit.** A lack that outlasts the minute fails the chat with the system's words. It is then probably no passing one, and waiting for ever would hide it.

**A wrong guess.** The first test had two slices in one `synctest` bubble, and hung: one waited for a descriptor under the store's lock, the other for that lock, and the bubble's clock stands still for a mutex.
