# `host` sent over twice its `--max-upload`

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** With `--max-upload 4Mbit` and eight members behind symmetric NATs, the machine sent about 9 Mbit/s.

**Cause.** The tracker and the seed of one process each had a limiter with the whole cap. A node had two fields for the same limit, one for relaying and one for uploads.

**Fix.** A node has one limiter, and `uploadLimiter` gives a second node in the process that of the first. That is the rule for a chatter beside its donor too.

**Cost.** Under a cap, relayed connections and manifests now share it with the seed, by subnet. The same case sends 4.6 Mbit/s with all headers. Separate processes on one data folder still take the whole cap each.

**Test.** `TestASeedAndItsTrackerShareOneCapOnUpload`, and the script `links/host-sends-twice-its-max-upload` on the built program.
