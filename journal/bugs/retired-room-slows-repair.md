# While a replaced model filled the disks, the repair of thousands of small slices took longer than its bound

**Fixed.** It was a cost of [keeping a retired model's last copies](lying-tracker-displaces-withdrawn-model.md).

**Found by** an outside test of the swarm's core.

**How it showed.** Six full donors had 12,000 slices of 2 kB. The seed and two of them died, and repair took 70 to 75 s, against a bound of 30 s. After a `discard` it took 16 s.

**Cause.** Each retired slice that makes way needs a witness. After the first 512, a donor read 10 slices or 20 MB a second for one network. That limit was meant for strangers, but donors now ask each other only where the operator trusts them.

**Fix.** When a trusted donor has used up that allowance, it gets a second: 16,384 slices or 4 GB at once, and then 2,048 slices or 512 MB a second for its network. Those proofs wait their turn under the witness's `max-upload`.

**Tried.** At first that was a seed's allowance, of 128 slices a second. The same repair then took 17 s, in one run on a busy machine, but one witness excused itself after 1,800 of 12,000 small slices.

**Rejected on paper.** One allowance for seeds and donors alike is less code. But any stranger could then have a volunteer's disk read at full speed, and a small `max-upload` would slow even the first proofs of an eviction.

**Cost.** After `enrol --everyone`, every member is trusted, and can use the larger allowance. A witness of an earlier build keeps its limit. With slices under 256 kB, a trusted donor's proofs can take up to 6 MB a second of a witness's uplink, unless `max-upload` is lower.

**Test.** `TestAWitnessKeepsUpWithARepairOfSmallSlices`, `TestAWitnessReadsMoreForATrustedDonorThanForAStranger`, `TestHowManySmallSlicesOneWitnessProvesWithinARepairsBound`, and the script of this name.
