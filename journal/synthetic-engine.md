# The synthetic engine: needy, exact and nearly free

**Decision.** The lab's engine needs its weights and takes its time as a real one does, but it hashes and sleeps instead of computing. This stands.

**The problem.** Thousands of engines run on one machine. Each must need its weights as a real one does, take a real one's time, and give a reply that
any wrong byte changes, while leaving the CPU to the swarm. None of these choices was raced against its alternative; the figures are arithmetic.

**A digest of each slice is kept.** Reading every picked slice on every token would be 2.5 MB of hashing a token in the lab, and 2.5 GB at real size. The engine reads a
slice once, through the verifying path, and keeps 64 bits that depend on all of it. It still acquires its slices on every pass, so eviction and paging are real.
At first it never read a slice again, and so did not notice rot until it restarted. [Now each turn reads its slices once](rot-under-a-running-chatter.md).

**Compute time is a debt.** A sleep in each of 60 layers is 600 wake-ups a second for each chatter. The swarm can tell the time only when it is asked for
something that is missing, and the user only when a token comes, so the engine sleeps only then, until an absolute deadline. Time spent waiting for weights or reading them
moves the deadline, and so is never mistaken for compute. `TestWaitingAndComputingAddUp` checks that in virtual time, to the nanosecond.

**Integers only.** The Zipf weights come from a fixed-point logarithm, since `math.Pow` may differ in its last bit between processors, and one different pick changes the reply.
The test pins one reply, but has so far run only on amd64.

**A token depends only on the text up to it.** So the earlier turns of a conversation route exactly as they did, and need no new slices.

**The header counts as dense weight.** It takes about 225 bytes a layer, and the dense tensor shrinks to match, so sizes are exactly the scenario's. If that does not fit, an expert gets one matrix instead of three.

**"A duplicate pick is drawn again" has two readings.** The first version repeated the whole draw, which gives each duplicate of a hot expert another chance to go cold.
The floors of `cold-tail` then came out 23% above those that the scenario was designed for. Since 04bbf14 a duplicate hot pick is drawn again among the hot experts, so that
`hot_share` is the share of new picks that are hot; floors are within 8%. That is the lighter workload of the two.
