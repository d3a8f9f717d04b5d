# Some promises have conditions that the project had not set out to make

**Open.** The contradictions are settled, but some only by stating a condition.

**Found by** a review that listed every promise in the documents.

**How it showed.** The README promised the full file's reply with no condition, while another page limited that to one machine and four flags. There were 24 such pairs.

**Cause.** Each page stated a promise in its own words, and no page had them all with their exceptions.

**Fix.** [One page](../../docs/reference/promises.md#every-promise-one-by-one) now has every promise, its exceptions and what checks it.
Where a fix made the stronger statement true, the pages no longer take it back: a restored folder undoes nothing, `init` keeps its keys, a read error deletes nothing, another swarm's copies stay,
`oneOf` is enforced, a flag that changes a reply is not ignored, and a conversation fetches its replaced version.
Where the stronger one is impossible, the README and the guides now say the same as the reference: llama.cpp's reply depends on the machine and its settings, an owner may force a deletion or limit the cache,
a chat with no holder ends in an error, and a ban or a new key reaches only the nodes that hear of it.

**What remains.** No two pages are known to disagree. But the system does less than the project set out to do, and the pages say so:

- Nothing bounds how long a slice takes, where the aim is seconds. Only a wait with no progress is bounded.
- A verified slice [can rot unnoticed](2.18-silent-rot-fails-offline.md) and fail an offline chat. After going back to 55b2be3, a volunteer needs a tracker once.
- A tracker answers lookups while it catches up, and gives orders after two minutes whether or not it has. A replaced version can answer, and says so, while no tracker is in reach.
- Where nobody is enrolled, a stranger can be counted for copies that it does not have, and can be the one witness of a donor that leaves or lowers its cap. [An enrolled liar](9.5-enrolled-liar-is-one-false-copy.md) is one false copy.
- The bound on repair has conditions. Repair can wait [for room](untrusted-surplus-blocks-repair.md), or [for an overloaded tracker](9.11-overloaded-tracker.md).
- Trackers are let in beyond `max-connections`, and its help says so. They stay only for an audit, a dial-back or a relayed caller's handshake. A full donor that refused them would fail its audits, and its real copies would stop counting.
- No large trained model has been run, and no swarm of thousands of homes.

**Meanwhile.** Read each exception in [the list of promises](../../docs/reference/promises.md#every-promise-one-by-one).

**Test.** `TestEveryPromisesTestExists` checks that the tests in that list exist. Nothing can check that two pages agree.
