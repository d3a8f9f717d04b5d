# Who answers for a borrowed claim

**Decision, which stands.** A helper that repeats a neighbour's lateness names that neighbour's network as its *sponsor*. An uploader charges the sponsor as well as the helper.
When a heavy sponsor must give way, its helpers rank by their own lateness. So a wish buys no more of an uplink than the same claim would if it were made directly.

**Problem.** [Fair shares](fair-shares.md) go by network, and a helper claimed the lateness of its latest neighbour. One stranger who wished at 60 idle volunteers therefore spoke from 60 networks,
none of them heavy. `TestOneNameCannotTakeTheSeedThroughVolunteers` has a chat that takes 7 s alone, and must get a third of the seed. It had 5% of its bytes after 240 s.

| step | the stranger claims nothing | it claims to be days late | it also takes what is fetched |
|---|---|---|---|
| before | 38 s | never ends | |
| cap the borrowed claim at 30 s (not kept) | | 75 s | |
| sponsors; and a helper borrows only from those that it is fetching for | 37 s | 42 s | 61 s |
| a relay for one neighbour earns no favour for its uplink; a chat asks the seed for what it could send | 26 s | 22 s | 22 s |
| **and allows for the time that its asks wait there** | 21 to 22 s | 21 to 22 s | 21 to 22 s |

**Wrong guesses.** We took the borrowed lateness for the whole fault. A log of the seed's choices showed two more, which hurt even when the stranger told no lie about its lateness.

- Idle volunteers had fast uplinks, and so ranked 18 s ahead of the chat as good spreaders. A relay spreads nothing: it sends each chunk once. Its asks now say so.
- Once the chat ranked first it was served at once, but asked for only four chunks at a time, because it went by what the seed had lately sent it.

What is left is the seed's window. The chat waits for one slice at a time, and each waits behind 0.2 s of others' chunks, as it would beside any honest load.

**Other options.**

- *A helper claims only the time that it has itself waited.* That needs no field on the wire, but it is first come, first served, and the stranger has 60 places in that queue.
- *No relays from a seed that anyone can dial.* That leaves the same hole at donors, and strands a chat that is cut off from the seed.
- *A quarter of the stake for relays that nobody takes.* It cost honest swarms nothing that we could measure (+0.004 ± 0.017 in the p99 ratio), but the chat still took 19 s, and a stranger need only take the bytes.

A sponsor is a 16-bit hash of the network, so an uploader does not learn for whom a helper fetches. Sponsors have accounts apart from the networks' own. Otherwise a liar could have an honest chat curbed by naming its network.
It can still have that network's *helpers* curbed, but only by being heavy itself.

**Cost to honest swarms,** simulated with `kestrel-lab sweep`. No turn failed, before or after.

| swarms | p99 ratio, before and after | mean ratio, before and after |
|---|---|---|
| drawn swarms 701 to 760 | 1.689, 1.657 | 1.469, 1.485 |
| the same, without the changes to what a chat asks of the seed | 1.689, 1.666 | 1.469, 1.479 |
| `true-size` and `walled-holders`, 12 seeds each | 3.33, 3.18 | 2.89, 2.84 |

**Seeing it.** The stranger took nothing, so `kestrel peers` put it last. Volunteers now report what they fetched on each network's wishes, which counts as taken.
