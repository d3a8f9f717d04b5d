# Some promises have conditions that the project had not set out to make

**Inherent.** The contradictions are settled, but some only by stating a condition.

**Found by** a review that listed every promise in the documents.

**How it showed.** The README promised the full file's reply with no condition, while another page limited that to one machine and four flags. There were 24 such pairs.

**Cause.** Each page stated a promise in its own words, and no page had them all with their exceptions.

**Fix.** [One page](../../docs/contributing/promises.md#every-promise-one-by-one) now has every promise, its exceptions and what checks it.
Where a fix made the stronger statement true, the pages no longer take it back: a restored folder undoes nothing, `init` keeps its keys, a read error deletes nothing, another swarm's copies stay,
`oneOf` is enforced, a flag that changes a reply is not ignored, and a conversation fetches its replaced version.
Where the stronger one is impossible, the README and the guides now say the same as the reference: llama.cpp's reply depends on the machine and its settings, an owner may force a deletion or limit the cache,
a chat with no holder ends in an error, and a ban or a new key reaches only the nodes that hear of it.

**What remains.** No two pages are known to disagree. Every row of that list has been compared with the documents at 0c4d4d6. These are all the conditions that no page stated then.

| promise | the new condition | where it belongs |
|---|---|---|
| B7 | A conversation that may be another version's is refused, as on a private machine after a restart. | [No fix is possible](private-restart-changes-version.md): whatever told the two apart would help to confirm a guess at a private conversation. Before, the wrong version answered. |
| B7 | A conversation leaves a version that the operator disowns. | B10 demands it, since that version may be a thief's. |
| B12, E13 | A manifest or a web server's slice that keeps arriving, and the owner's download cap, extend a chat's patience by a stated time. | It cannot be otherwise beside E13 and H1: with a fixed 60 s, a chat failed [on a slow link](7.1-manifest-thrown-away.md) or [under a low cap](7.27-low-download-cap.md) although its holder was sending. |
| C10 | A lowered `cache` leaves running chats the least room that they need. | Otherwise [the chat fails](7.18-lowered-cache-fails-loaded-model.md), against E1. |
| C13 | A lowered `disk` takes over a minute if a few holders must read a great deal. | It is the cost of [a witness that reads the whole slice](1.5-witness-with-rotten-files.md). Without that reading, a last sound copy was deleted. |
| C18 | A service cannot export outside its own folders. | It is the cost of [confining the service](9.6-service-runs-unconfined.md). |
| D4 | The bound grows by B/(s×U) for an idle donor if every holder is busy. | It is the cost of [not ordering a slow repair twice](slow-holders-get-double-orders.md). |
| D4 | The bound grows by 20 s behind a tracker that orders nothing. | Before, repair then waited for ever. [That rescue](rescue-is-slower-than-its-bound.md) has its own page. |
| D6 | Until the operator says whom to trust, spare copies fill only half of each disk. | It is the cost of [not evicting on strangers' word](1.8-strangers-have-copies-evicted.md). So is [a repair that waits for room](untrusted-surplus-blocks-repair.md). |
| D8 | A donor that is over its `headroom` needs only one witness, as one over its cap always did. | C12 gives the owner that room. [Who may be that witness](stranger-witnesses-an-owners-deletion.md) has its own page. |
| A13, D17 | `leave --delete-replaced` gives up a replaced version's last copies. | It is the owner's choice, like `--force`. Before, [every `leave` deleted them](leave-deletes-replaced-last-copies.md). |
| E14 | A `Retry-After` is obeyed for a day at most. | This page. It is a choice, so that one mistaken header cannot end a model for good. The program [stopped at ten minutes](8.13-retry-after-cut.md) before, and no page said so. |
| G11 | A `catch-up` that must change the signing key or the trackers needs the root key. | No fix is possible: the rest of G11 says that nothing else can change those. |
| G17 | A peer of protocol 8 or older is no witness. | No fix is possible: such a peer [cannot say that it has read a slice and will keep it](1.4-two-donors-shed-the-last-two-copies.md). |
| G17 | The old links of `share` stop working. | No fix is possible: [an old link has no secret](6.2-no-invite-needed.md), so whoever finds the port can make one. |
| H1, H2 | What strangers send unasked is outside the caps. | No program can stop packets from being sent to it. Before, they were counted, and a stranger could use up the cap. |

Two statements were withdrawn because they were false. C21 no longer says that a volunteer's folder has nothing irreplaceable, since it may hold a last copy. The figures of I8 are now the measured ones in [the list of threats](../../docs/contributing/threats.md).

The other exceptions are not new:

- Those of A2, A4, A6, A11, C1, D3, E1 and I4 were stated on some other page, and now stand beside the promise.
- Those of B7 (a slice that cannot be had), C3, C10 (the order of use), D2, D17 (the week), G2, G15 and I11 are narrower than they were.
- The rest are unchanged.

Some of those older conditions also fall short of what the project set out to do:

- Nothing bounds how long a slice takes, where the aim is seconds. Only a wait with no progress is bounded.
- A verified slice [can rot unnoticed](2.18-silent-rot-fails-offline.md) and fail an offline chat. After going back to 55b2be3, a volunteer needs a tracker once.
- A tracker answers lookups while it catches up, and gives orders after two minutes whether or not it has. A replaced version can answer, and says so, while no tracker is in reach.
- Where nobody is enrolled, a stranger can be counted for copies that it does not have, and can be the one witness of a donor that leaves or lowers its cap. [An enrolled liar](9.5-enrolled-liar-is-one-false-copy.md) is one false copy.
- The bound on repair has conditions. Repair can wait [for room](untrusted-surplus-blocks-repair.md), or [for an overloaded tracker](9.11-overloaded-tracker.md).
- Trackers are let in beyond `max-connections`, and its help says so. They stay only for an audit, a dial-back or a relayed caller's handshake. A full donor that refused them would fail its audits, and its real copies would stop counting.
- No large trained model has been run, and no swarm of thousands of homes.

**Meanwhile.** Read each exception in [the list of promises](../../docs/contributing/promises.md#every-promise-one-by-one).

**Test.** `TestAnUpgradeKeepsTheLinkOfAShare` is expected to fail, and shows one of the new conditions. `TestEveryPromisesTestExists` checks that the tests in the list of promises exist. Nothing can check that two pages agree.
