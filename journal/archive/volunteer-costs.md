# What a volunteer pays

This page decides nothing: it records what a volunteer's machine paid under the first scheduler, which [has been replaced](../scheduler-design.md).

These figures are from before the scheduler and the transport were rewritten. `make bench` measures them with the built program and default settings; the code is `test/cost_linux_test.go`. Each is one run on a 32-core AMD EPYC virtual machine
with ext4, which other work was loading at the time.

| | bar | measured |
|---|---|---|
| Fetching, verifying and storing 21 MB slices from three loopback peers, on two cores: `pull --all` | 300 MB/s, in 200 MB | 612 MB/s, in 48 MB |
| The same as a chat, the engine's time and memory included | | 496 MB/s, in 76 MB |
| An idle donor that holds 15,000 slices, with one tracker | 1% of a core, 2 kB/s | 0.07%, 0.11 kB/s |
| An idle `serve`, in the minute after a chat | | 0.03%, 0.31 kB/s |
| Upload caps of 2, 20 and 200 Mbit/s | within 5% | 98.5%, 100.9%, 100.2% of the cap |
| Download caps of the same | within 5% | 104.8%, 100.7%, 100.3% |
| A warm synthetic chat of 2,000 tokens over 2 GB of weights, in a new process | within 5% of `run --file` | **missed:** 1,060 ms against 436 ms |
| The same in a process that is already running | | **missed:** 11.8 ms against 4.1 ms |

Traffic is counted at a network device, so it includes every header. Caps are measured over 30 s, in which a single chunk is 3.5% of what 2 Mbit/s carries.

**The warm chat.** The synthetic engine computes almost nothing, so these ratios show the pager's whole cost against nearly none. That cost is about 0.3 s for each gigabyte that a
process reads for the first time, which goes on verifying it, and after that about 1 µs for each layer of each token. An engine that took 100 ms a token would not notice either.
Since these figures, [every synthetic turn verifies its slices again](../rot-under-a-running-chatter.md), so a running process pays for each gigabyte too.
[The page on engines](../../docs/contributing/engines.md) has the figure for llama.cpp.

**The download cap** was at first enforced only by reading slowly. At 2 Mbit/s the link then carried 185% of the cap over the same 30 s: a new node assumes a fast downlink and asks
for a great deal, and what has been asked for crosses the link whether or not it is read. The scheduler is now told the cap, and asks for no more.
