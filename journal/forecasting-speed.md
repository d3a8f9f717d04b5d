# Saying beforehand how fast a model will be

**Decision (stands).** `kestrel show` measures this machine for a fraction of a second, and forecasts tokens a second on its processor. Over two seconds a token, it says that chatting is hopeless and why, and a first `run` asks before it downloads anything.

## The problem

A 406 GB model takes some 5 s a token with 64 GB of RAM, and half a minute if the disk holds only half of it (both inferred). A user learned that after downloading 100 GB, and our README recommended us for a model larger than the disk.
An architecture that llama.cpp does not know failed only after all the dense weights had come.

## The forecast

A token's time is its active bytes over the speed of memory, plus its misses in RAM over the speed of reading, plus its misses on disk over the speed of the link. The code is `internal/node/estimate/pace.go`.

- The manifest now repeats three facts from the header: the architecture, the number of experts that a token picks, and the size of the embeddings. So nothing of the model has to be fetched.
- The share of misses is a curve through [three models' recorded routing](disk-to-engine.md#what-to-evict).
- We time a plain loop over memory, and take llama.cpp to reach 60% of that. Timing llama.cpp itself would be truer, and would cover GPUs, but `show` must work before that is installed.
- For the same reason, the architectures that llama.cpp knows are a list in the program, and a test compares it with the library's.

`go test -run '^$' -bench Forecast -benchtime 1x ./internal/engine/llama`, on three virtual machines of four cores, with 1, 2 and 4 threads on each. The bar was a factor of two.

| model | forecast over measured speed | cases within the bar |
|---|---|---|
| 4.8 GB, with memory for all, 25% or 1% of its experts, and the rest in the page cache | 0.67 to 2.7 | 26 of 27 |
| 4.8 GB in a control group of 2 GB, so that experts come from the disk | 0.91 to 1.8, and then 4.4 and 7.1 | 7 of 9 |
| our trained model of 8 MB, at hundreds or thousands of tokens a second | 0.59 to 7.6 | 20 of 27 |

Every miss was a forecast that was too fast. The machines shared their hosts, and the misses came in bursts on one machine at a time: where the ratio was 7.1, the same case gave 1.3 and 1.8 on the others.

Two guesses were wrong. Our first forecast was up to eight times too high for the small model, since it had no fixed cost for a stop or a slice. And we took the disk to work while the cores verify, which gave
1.1 to 2.1 in the control group; the two times are now added (f0547fa). **Those corrections were fitted to these very cases.**

**Not checked:** the term for downloading, a real disk, a model of hundreds of gigabytes, any other processor, and slow types of quantisation such as IQ2. A GPU is left out, and `show` says so.

## The download for a long prompt

On a running swarm, each from an empty folder, the page's forecast for the first token and what had come by then:

| | a prompt of 30 bytes | of 3,000 |
|---|---|---|
| Granite, MB | 1,370; 1,364 | 1,422; 1,394 |
| fledgling, MB | 2.8; 3.1 | 6.6; 6.4 |
