# A web server as one more source

**Decision.** A web server that has a model's files is one more source, and a node spares it whenever volunteers alone are nearly as fast.
This stands, and its requests [are now paced](pacing-the-web.md).

**Problem.** A real chat needs most of a model, so behind one slow seed Kestrel was slower than downloading the file. Nearly every model is already on a web server with more uplink than any
operator has. We wanted a swarm of one to be as fast as `curl`, and a swarm of many to leave that server almost alone.

## Where the chunk hashes come from

A manifest has one hash a slice, which covers the hashes of its chunks. Peers send those before the first chunk. A web server cannot. We weighed these by reasoning, and built only the last.

| option | what goes wrong |
|---|---|
| put them in the manifest | 40 MB for a 320 GB model, before the first byte of weights |
| ask the operator's seed | the web is useless whenever the operator's machine is down, and each slice costs it a request |
| fetch whole slices, and hand each to the scheduler when it is verified | the scheduler sees silence and then a burst, so it hedges the one and takes the other for the link's speed |
| count chunks as they come, and keep them in memory until a peer sends the hashes or the slice is whole | memory for the slices under way; they cannot be passed on until then |

A whole slice yields its own chunk hashes, and the manifest confirms them. So a node needs nobody but the web server once it has the manifest. On a slow link a slice takes longer than a chat's
60 s of patience, so at first unverified chunks counted as progress until the server had been caught lying. That broke a promise:
a server that trickled wrong bytes could hold a chat for over an hour. Now they count for nothing, and below about 3 Mbit/s the error says to raise `--patience`.

The first version dropped only the slice that failed. A test in which nginx lies for a moment then took 15 to 87 s and failed once: spoiled chunks were still waiting in other slices, and each was later
taken for a new lie, which doubled the server's rest. Now a lie discards every waiting chunk, and the test takes 11 s.

## Sparing the server

To the scheduler the server is a kind of source of its own, known by the model that it serves. (At first it was a seed with a made-up id and uplink; the decisions are the same.) It is always used for what no volunteer has. The hard case is a slice that volunteers do have. The figures are for `pull --all` of 1 GB
at 200 Mbit/s, with real packets and a real nginx, one run each. `curl` takes 40.4 s.

| rule | peers have twice the uplink needed | peers have half |
|---|---|---|
| use it while the volunteers' measured or claimed speeds add up to less than the downlink (febdb6d) | 50% from the web, 43.8 s | not run |
| ask it for 97% of the downlink, less what volunteers deliver (e266146) | 81%, 42.8 s | 95%, 42.0 s |
| try with and without it, and spare it if volunteers alone reach 80% of the speed | 1.4%, 41.6 s | 93%, 43.5 s |

We expected the second to win, since it leaves volunteers room to grow. In its trace they filled the link at first, and then the server's share rose steadily until it had nearly everything. The likely
cause is the governor: traffic with peers gives way to any queue in the modem, and the server's bursts make one. So no figure that is measured while the server is in use says what volunteers could do, and
the only way to know is to stop using it for three seconds. Trials that fail are spaced to cost 2% of the time. The price is that weak volunteers contribute next to nothing while the server is in use.

A waiting chat needs volunteers to reach 92%. With 80%, one chatter among 60 donors stalled for 92.0 s, where the whole file takes 87.9 s, and took 39% from the web. With 92% it stalled for 82.7 s, and took 97%.

A later scheduler took any slice that had gone 10 s without a chunk for stuck, which sent the tail of a pull's queue to the server: 48 to 56% of the bytes, in four runs. A slice that only waits its turn
on a full link no longer counts.

## Requests

Asks come a few chunks at a time, and an expert lies in three tensors. Asks are held for 20 ms, or 150 ms if no chat is waiting, but only while the link has twice as much on its way, and neighbouring ranges are then joined.
A pull of 1 GB at 200 Mbit/s makes 500 to 700 requests, and follows a redirect once. They go over up to 16 HTTP/1.1 connections, which do not give way to the household. We thought of steering that
number by each request's wait for its first byte, and did not: on a real content network that wait is mostly the server's. Since then requests [have been paced](pacing-the-web.md), and the figures below are from before that.

## Results

These runs shared a 32-core machine with other heavy work. Each is one run unless more are shown.

**From end to end** (`go test ./test -run xx -bench AConversation -benchtime 1x`). A llama.cpp model of 11 GB, with the shape of 30 layers of Qwen3-30B-A3B and random weights, comes from nginx over
a 500 Mbit/s link with a round trip of 50 ms. There are no peers. Five short prompts get replies of 120 tokens on three threads, with no pause between turns. The replies were the same both ways.

| seconds from the first prompt | Kestrel | `curl` first |
|---|---|---|
| first token | 100 | 242 |
| first reply done | 164 | 263 |
| fifth reply done | 266 | 322 |

`curl` took 224 s, and Kestrel fetched about 7 GB. That flatters us: random weights use fewer experts in their later layers than trained ones do, and `curl`'s one connection averaged about 400 Mbit/s.

**`pull --all`** (`-bench PullFromTheWeb`), in seconds. The model has 1 GB, or 114 MB on the lossy link. The bars are 10% of `curl`, and 10% of the bytes where peers have twice the uplink needed.

| | `curl` | Kestrel | from the web |
|---|---|---|---|
| 200 Mbit/s, experts of 2.9 MB | 40.4 | 49.4, 40.9, 41.2 | all |
| 200 Mbit/s, experts of 21 MB | 40.6 | 44.9, 41.6, 41.4 | all |
| 1 Gbit/s | 18.6 | 10.7 | all |
| 200 Mbit/s with 0.1% loss | 92.8 | 12.4 | all |
| 200 Mbit/s, 8 peers of 50 | 40.4 | 41.8, 42.1, 42.1 | 1.2, 1.6, 1.0% |
| 200 Mbit/s, 4 peers of 25 | 40.4 | 43.5, 43.9 | 93, 89% |

Two of the six runs in the first two rows miss the bar. Both were made while the machine was busy with much else, but we did not find the cause.

**`real-routing` with a 10 Gbit/s `web` in place of its seed**, on emulated links. The bar is a p99 stall no worse than downloading the whole file. These chats need about 95% of the file, so there is little to gain.

| chatters | p99 stall, s | whole file, s | from the web |
|---|---|---|---|
| 1, and no donors | 89.0 | 87.9 | all |
| 1, three seeds | 82.7, 96.9, 85.0 | 87.9 | 96 to 98% |
| 20 | 433.8 | 439.4 | 7% |
| 150, void: the host was overloaded | 499.5 | 439.4 | 29% |

No reply was wrong and no turn failed. So the bar is met with 20, is missed in two runs of four with one, and is not shown with 150. The run with 20 was made before a waiting chat needed 92%, and the
whole file's time assumes a server with uplink to spare, which 150 chatters would not find. A lone chatter pays a round trip at every layer, since nobody's counts tell it what to fetch ahead.

## One bar to the first token

The page used to count only the layer that the engine was waiting for. Now the layers so far foretell the rest: each later layer is expected to need the same share of its missing experts.

On the recorded routing of three real models (140 prompts of DeepSeek-V2-Lite, and one each of Kimi Linear and OLMoE, cut at 20 and 60 tokens), replayed on a steady link, that rule was within 30% for every prompt, from a fifth of the wait to
nine tenths. The median of each prompt's worst error was 4 to 16%. Giving recent layers more weight was no better, and for Kimi Linear was worse.

It is wrong by a factor of two on a llama.cpp model with random weights: it said 192 s when 80 were left. In such a model the tokens' states converge, so the first layer uses 73% of its experts and the last ones 25%.
No weighting of the layers so far brought that below 87%, and trained models do not behave so. We left it.

## Import in place

A slice of an imported file is an ordinary entry in the store, whose reads go to the user's file through a list of ranges. One index for each import holds those lists and the chunk hashes, so an import is one durable write,
not one a slice. Since every read is verified, matching tensors by name is only a guess that the hashes confirm. Padding is taken to be zeros, and the slices that hold the published header are fetched.
