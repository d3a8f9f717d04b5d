# A donor's proofs and other messages take it over its `max-upload`

**Open.** A fix was built, and undone.

**Found by** outside storms, in which capped donors sent up to 55% over the cap on the wire for 20 s.

**How it showed.** A donor left while the seed was dead. A witness with a cap of 200 kbit/s sent 502 for ten seconds.

**Cause.** A proof carries 1 kB of weights. A witness sends each network 512 proofs at once, and 10 a second, without asking the limiter.

That is only a part of the storms' excess. We ran the start of one again, once, with a build that counted what each donor wrote. These are kbit/s, for the two donors with caps of 1 and 2 Mbit/s.

| what | while they were busy | the most in five seconds |
|---|---|---|
| weights | within the cap | 2% over it |
| proofs | up to 45 | 350 |
| the governor's probes and replies, with their headers | 130 | 165 |
| acknowledgements, requests and announcements, with their headers | 60 | 190 |
| messages to the trackers | 25 | 45 |
| handshakes | 10 | 70 |
| repeats of lost packets | 3 to 14 | not noted |

The last five rows are no weights, and `max-upload` has never covered them. They follow the node's peers and downloads, and not its cap, so the documents were wrong to call them a few percent.

In five storms, the counter of weights ran over a second ahead of the cap twice. Both times an `import` had just ended in that process. The counter includes what a machine's own nodes pass to each other, which is the likely cause; that was not shown by itself.

**Tried.** In 1ec0fda3, proofs went ahead of weights, and took at most half of the cap. The witness then sent under 100 kbit/s, and evictions under twelve chats were as quick as before.
But an outside test showed that one enrolled donor with a cap of 200 kbit/s then held up another's lowered `disk`, which had taken 4 s, although the seed and two uncapped witnesses had every slice. `retain.Plan` deals equal shares, and a slow witness never fails. So we undid it.

Letting proofs queue with weights held the cap too (106 kbit/s). But each would wait a twentieth of a second for every network that is fetching, and an eviction's patience is one or two seconds.

**Rejected on paper.** If proofs were only charged afterwards, one stranger could take 240 kbit/s from weights, and a burst would stall a donor of 1 Mbit/s for 12 s.
Charging all of the table to the cap would take a quarter to a third of such a donor's weights, and could not hold a cap below 300 kbit/s at all.

**What to try.** Restore 1ec0fda3, and have quick anchors take over a slow one's share. Keep a test that the trusted allowance obeys the cap, which that commit lost.

**Test.** The script of this name, which is expected to fail.
