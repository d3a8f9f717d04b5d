# While a replaced model fills the disks, the repair of thousands of small slices takes longer than its bound

**Open.** It is a cost of [keeping a retired model's last copies](lying-tracker-displaces-withdrawn-model.md).

**Found by** an outside test of the swarm's core.

**How it showed.** Six full donors had 12,000 slices of 2 kB. The seed and two of them died, and repair took 70 to 75 s, against a bound of 30 s. After a `discard` it took 16 s.

**Cause.** Each retired slice that makes way needs a witness. After the first 512, a witness reads 10 slices or 20 MB a second for one network, whichever is less.

**Fix.** There is none yet. The limit on slices keeps strangers from using up a donor's disk with seeks, and its uplink with proofs, which do not wait in the upload queue. To delete with no witness lost data. With slices of 2 MB or more, the limit is above most uplinks.

**Meanwhile.** Run `kestrel discard` once you are sure of the new version.

**Test.** `TestAWitnessKeepsUpWithARepairOfSmallSlices`, which is expected to fail.
