# A donor who chats

**Decision.** A donor who also chats runs two nodes in one process, each with its own store. This stands, and the two stores now [share a slice's file](each-slice-once.md).

**The problem.** `kestrel run` should use a `serve` or `donate` that is running on the same data folder. But a donor's store is promised to the swarm, never evicts, and is full in
the steady state, while a chatter's must evict to make room at once. This was settled by argument; only the winner was built.

| option | against it |
|---|---|
| One node and one store, with chats allowed to evict | A chat could delete a slice's third copy, which breaks the rule that a donor deletes only after three others have proved theirs. |
| One store, with two kinds of slice | Every report, audit and eviction must then ask which kind, in code that is otherwise about copies alone. |
| Two processes that ignore each other | Two sets of caps, so the owner's limit is exceeded, and the chatter downloads what is already on the disk. |
| **Two nodes in one process** | A slice that is both donated and used is on the disk twice, and each node has its own cap on connections. |

So each role has a subfolder and an identity. `donate` starts its chatter at the first chat, since most donors never chat and an idle chatter costs each tracker two connections.
The two share their rate limiters, and the chatter copies from the donor's store before it asks anyone, so a donor that holds a whole model can chat offline.
The copy has since become [a hard link](each-slice-once.md).

**How a command finds the running process.** The OpenAI API would have served for `run`, but has no place for progress, `pull` or `rm`, and it may need a key that the command does not
know. A Unix socket in the data folder fails when the path is over about 100 bytes. So there is a private loopback port, with its address and a secret in a file that only the owner
can read. The commands see one interface, which the node itself also satisfies, and one test runs them both ways.

**The monthly cap** stops the whole process's nodes until the next month. Refusing to upload while staying would be simpler for the owner's page, but the trackers would go on
counting copies that nobody could fetch.
