# A donor's proofs took it over its `max-upload`

**Fixed,** in two steps: proofs wait for the cap, and weights make room under it for everything else.

**Found by** outside storms, in which capped donors sent up to 55% over the cap on the wire for 20 s.

**How it showed.** A donor left while the seed was dead. A witness with a cap of 200 kbit/s sent 502 for ten seconds.

**Cause.** A proof carries 1 kB of weights. A witness sent each network 512 proofs at once, and 10 a second, without asking the limiter.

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

The last five rows are no weights, and `max-upload` did not cover them. They follow the node's peers and downloads, and not its cap, so the documents were wrong to call them a few percent.

In five storms, the counter of weights ran over a second ahead of the cap twice. Both times an `import` had just ended in that process. The counter includes what a machine's own nodes pass to each other, which is the likely cause; that was not shown by itself.

**Fix.** A donor's proofs count against its cap, except on the LAN. They go ahead of weights up to half of it, and beyond that use only what weights leave idle.
The script's witness sends 70 kbit/s where it sent 500. Audits stay outside the cap, since a wait could fail one.

That makes some witnesses slow, so a donor no longer waits for one that another can replace.

- Shedding asks anchors side by side. Each second it deals the unproved slices again, to idle anchors. Relayed ones join after 10 s, and a web server then too if under 1 MB/s has been proved.
  No slice is taken from its first share, and a plan ends with those shares, so it never lasts longer than before.
- Evictions and the search for retired room ask in turn. They remember each witness's pace for a minute, and ask slow ones last. The search sends an anchor that is still proving after a second to the end of its line.

**Cost.** These are single runs, with slices of about 20 kB.

| case | before | after |
|---|---|---|
| 1,120 slices shed, one of four anchors at 100 kbit/s | 2.1 s | 2.3 s (over 20 s with the cap alone) |
| the same with no seed, and the quick anchors only through a relay | 43 s | 13 s |
| 360 slices shed, a witness at 100 kbit/s and a web server | 2 s | 12 s |
| a leave of 1,210 slices, all three anchors at 200 kbit/s | under 15 s | 94 s |
| a repair with 51 evictions, every witness at 200 kbit/s | 30 s | 19 s |
| the same at 50 kbit/s | 18 s | 50 s |

A capped witness proves 40 slices a second for each Mbit/s, or 20 while it is busy. Nobody takes over while 16 slow anchors are being asked at once.

**The rest of the table.** Later storms still saw 1.39 Mbit/s under a cap of 1, and that was real. Ten chatters pulled slices of 20 kB from one donor, each machine in a network namespace, and its device counted 1.28 and 1.27 Mbit/s over two spans of 20 s.
A process already counts its bytes on the wire each second, for `monthly-cap`. It now lowers the rate of weights by half of each second's excess, down to half of the cap. The same run then counted 1.02 twice, with Ethernet's headers. Weights get about a quarter less under such a cap.

**Tried.** In 1ec0fda3, proofs went ahead of weights, and took at most half of the cap. The witness then sent under 100 kbit/s, and evictions under twelve chats were as quick as before.
But an outside test showed that one enrolled donor with a cap of 200 kbit/s then held up another's lowered `disk`, which had taken 4 s, although the seed and two uncapped witnesses had every slice. `retain.Plan` deals equal shares, and a slow witness never fails. So we undid it.

Letting proofs queue with weights held the cap too (106 kbit/s). But each would wait a twentieth of a second for every network that is fetching, and an eviction's patience is one or two seconds.

**Rejected on paper.** If proofs were only charged afterwards, one stranger could take 240 kbit/s from weights, and a burst would stall a donor of 1 Mbit/s for 12 s.
Charging all of the table to the cap, with no floor, would leave nothing for weights below 300 kbit/s.
A capped witness could answer "busy" at once. But that fails an eviction which needs it, and shedding would leave its share to the next round, which deals it one again.

**Test.** `TestADonorsProofsCountAgainstItsCapOnUpload`, `TestQuickAnchorsTakeOverFromACappedWitness`, `TestARetiredModelMakesWayPastACappedWitness`, `TestEvictionsPassOverACappedWitness`,
`TestASecondProofDoesNotDeleteASliceThatTheFirstSpared` and `TestHowManySmallSlicesOneWitnessProvesWithinARepairsBound`.
The scripts are the one of this name, `record/capped-witness-holds-up-another-donor` and `proofs/capped-witness-hides-a-quick-web-server`.
