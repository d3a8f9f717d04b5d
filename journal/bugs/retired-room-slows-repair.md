# While a replaced model filled the disks, the repair of thousands of small slices took longer than its bound

**Fixed.** It was a cost of [keeping a retired model's last copies](lying-tracker-displaces-withdrawn-model.md).

**Found by** an outside test of the swarm's core.

**How it showed.** Six full donors had 12,000 slices of 2 kB. The seed and two of them died, and repair took 70 to 75 s, against a bound of 30 s. After a `discard` it took 16 s.

**Cause.** Each retired slice that makes way needs a witness. After the first 512, a donor read 10 slices or 20 MB a second for one network. That limit was meant for strangers, but donors now ask each other only where the operator trusts them.

**Fix.** When a trusted donor has used up that allowance, it gets a seed's as well: 1,024 slices at once, and then 128 slices or 512 MB a second for its network. Those proofs wait their turn under the witness's `max-upload`. The same repair took 17 s, in one run on a busy machine.

**Rejected on paper.** One allowance for seeds and donors alike is less code. But any stranger could then have a volunteer's disk read at full speed, and a small `max-upload` would slow even the first proofs of an eviction.

**Cost.** After `enrol --everyone`, every member is trusted, and can use the larger allowance. A witness of an earlier build keeps its limit. Slices of a few kilobytes are still repaired no faster than their room is proved, which is 138 a second for each witness.

**Test.** `TestAWitnessReadsMoreForATrustedDonorThanForAStranger`, `TestHowManySmallSlicesOneWitnessProvesWithinARepairsBound`, and the script of this name.
The earlier test wanted 12,000 proofs from one witness with no pause at all, which only the lack of any limit could give. The repair needs 3,000 for each donor within 20 s.
