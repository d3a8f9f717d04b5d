# A reply's miss, and the guesses around it

**Decision.** A reply's stop is dealt among its sources. If no other chat is near, its guesses are valued over the user's whole horizon. Only two round trips of them are asked for, in short batches and from all idle sources.
A miss waits for at most one batch of its own chat's guesses. This stands. The horizon first held in crowds too, and [that doubled the target's p99](#the-horizon-in-a-crowd). The figures below are from before that was mended, unless they say otherwise.

**Problem.** With llama.cpp and four peers, a stop for one expert took 300 ms, where its bytes and a round trip take 143. We traced every ask and arrival, and found four causes.

1. The deadline's leeway let the first source take all of a stop, and all of the guesses' window. The link then ran at that source's rate.
2. A source that was asked for little seemed slow, 59 Mbit/s where it had 150, because one lost packet's round trip counted as sending time. So it was asked for less.
3. A miss waited behind two batches of guesses on its connection, and behind 0.1 s of them in the downlink.
4. Guesses were valued for a reply of 32 tokens. A reply of hundreds stopped for experts that an idle link could have brought.

## On llama.cpp

    sudo go test -run '^$' -bench 'AFirstReply/300Mbit-peers/both' -benchtime 1x ./test

A trial build of that had six layers (2.4 GB of random weights), and 0.5% of loss on each home's link. Four peers of 150 Mbit/s fed one of 300. The runs alternated, on six cores of a busy host.

| | ed313c81 | 9f8604da |
|---|--:|--:|
| the whole chat, s; its needed bytes take 47 | 64.1, 63.9, 63.7 | 60.0, 59.8, 60.3 |
| **a stop for one expert, ms** | 297, 302, 295 | **229, 236, 224** |
| the reply, s | 27.4, 27.1, 27.1 | 22.9, 22.9, 23.7 |
| of that, the link idles | 4.9, 5.2, 5.1 | 1.8, 2.1, 2.7 |
| it carries wrong guesses | 8.5, 8.1, 8.2 | 7.8, 7.2, 7.3 |
| sources in a stop | 2.1, 2.2, 2.1 | 3.5, 3.2, 3.3 |
| with no loss, once: the chat; the stop | 62.5; 236 | 57.7; 149 |

One more run with no loss took 83 s, and fetched slices twice. We left it out, because its cache shrank and its trace was cut short, as on a full disk.

**The aim was 180 ms, and lost packets stand in the way.** At 300 Mbit/s a round trip has 1,800 packets, so one of the last is always lost, and a stop ends a round trip late. Only parity could hide that.
In the whole chat, what is left is mostly wrong guesses, of which the gaps hide a part.

## On virtual links

These are p99 and mean excess in seconds, one run each. The swarms are from `kestrel-lab draw --hard --max-gb 10`. "After" still let prompts use the horizon.

| | before | after |
|---|--:|--:|
| `stops`, seeds 12 and 13 | 11.4, 8.4; 9.3, 7.8 | 6.3, 6.2; 4.8, 3.4 |
| `hard-1011`; `hard-1015`; `hard-1061`, which we traced | 18.1, 2.8; 12.1, 6.7; 22.3, 17.1 | 13.7, 2.3; 7.6, 4.6; 16.3, 11.9 |
| `hard-1016`; `hard-1025` | 24.1, 8.4; 16.5, 3.5 | 10.4, 5.4; 10.4, 1.8 |
| `hard-1037`; `hard-1038`; `hard-1046` | 16.5, 2.7; 9.0, 2.3; 17.3, 8.4 | 15.3, 2.5; 9.2, 2.0; 15.7, 8.3 |
| `hard-1057`; `hard-1058` | 13.0, 6.8; 8.4, 6.0 | 12.9, 6.9; 7.6, 5.6 |
| sums | 178, 81 | 130, 61 |

In `flat-half` the means of three seeds then summed to 48.7, against 46.7 at b8300b2a. A prompt that waits for the origin guesses at any volunteer, so only replies now use the horizon. That gave 45.2, together with other changes.
On kernel links at 3c35431d, `stops` has a worst excess of 4.6, 5.3 and 6.4 s on seeds 9901 to 9903.

## Each change by itself

These are simulated, one run each: the typical ratio to no change, of the worst and the mean excess. *Long* is 29 drawn swarms with replies of over 100 tokens, and *short* 26 with shorter ones. Luck is about 1%.
*Day* is the mean excess, in seconds, of five lone replies of 20 to 40 tokens, which need half of their model. It is 2.5 with no change.

| | long | short | day |
|---|---|---|--:|
| dealing | 0.98, 0.99 | 1.00, 1.00 | 2.5 |
| a first batch is allowed a lost packet | 0.99, 1.00 | 1.01, 1.00 | 2.5 |
| 0.03 s of guesses at a source | 1.01, 1.00 | 1.00, 1.00 | 2.5 |
| two round trips of guesses in the downlink | 0.98, 0.99 | 0.99, 0.99 | 2.1 |
| short batches | 0.99, 0.99 | 0.99, 1.00 | 2.3 |
| no second batch of guesses | 1.01, 1.00 | 1.00, 1.00 | 2.3 |
| a batch inherits the rank of a miss behind it | 0.99, 1.01 | 1.01, 1.00 | 2.5 |
| the horizon | 0.94, 0.93 | 0.99, 0.99 | 3.4 |
| **all** | **0.89, 0.87** | **0.96, 0.97** | 2.7 |

The simulation has no transport, which is where several of them act. On virtual packets, a lone reply from four lossy peers lost 17.4 s with no change, 17.7 with dealing, 17.2 with the allowance, and 15.9 with both.
With 0.03 s at a source as well it lost 16.1, and with the two rules for batches 13.8. With all the rest but the horizon's last form, it lost 17.0 again, in wrong guesses. Those are single runs.

**A lone chat took its own load for that of others.** Once seeds stated their load, a chat that filled one made no guess there, and its link idled at every layer of a prompt. Granite's first token came after 41.7 s, and after 38.9 with that mended.

## The horizon in a crowd

At size we had checked only a fifth of `launch-night`, whose hot set leaves few stops. [The whole target](the-target-to-its-end.md) then had a p99 of at least 119 s by 760 s, where it had had 66.
Chats behind symmetric NAT lost up to 150 s in their replies, at busy uplinks that can be dialled. The longer view lifts a guess above the price of a contended source, so others' guesses took those uplinks.

**The question for borrowed machines** was which of six changes did that. Each was switched off by itself in a fifth of the target, on a machine of its own. These are the bounds on p99 at 400 s, one run each. Three runs had not got so far when we stopped.

| switched off | seed 11001 | seed 11002 |
|---|--:|--:|
| nothing | | 68.6 |
| **the horizon** | **43.3** | **57.2** |
| short batches | 51.4 | 70.5 |
| the short window of guesses | 53.3 | 74.3 |
| dealing | 52.1 | 70.0 |
| the allowance for a lost packet, and a lone chat's own load | 48.9 | 71.8 |
| the horizon and the window | 42.9 | 54.0 |
| all of those, and inheriting a rank | 44.9 | 60.2 |

So a reply now uses the horizon only if no neighbour's chat has stated an urgency for 30 s, and most neighbours are not busy. The chat on llama.cpp above has no other near it, and was not timed again.

## What it costs

- **Short replies in an idle swarm guess more.** On packets *day* went from 4.2 s to 4.8, and from 1.5 times its needed bytes to 1.8.
- Seeds send 3 to 4% more, in the simulation. A reply's shorter batches are more messages, whose CPU we did not measure.

## What failed

| trial | result |
|---|---|
| Granting the downlink by awaited bytes only, with a deep window of guesses | The lone reply lost 13.2 s, but `hard-1011` 19.1 against 14.2. A grant takes a round trip to lift, so slow sources were held back for longer than the miss lasted. |
| That, with guesses at a price of 0.15 | The lone reply 11.5, but *day* 5.8 on packets against 4.2. Chunks that slow sources have begun cannot be called back. |
| One round trip and 0.03 s of guesses, at a price of 0.25 | long 0.96 against 0.89: the link idles |
| Expecting replies of 250 tokens for every purpose of the forecast | long 0.83, but `flat-half` 43 s against 25, probably because far more slices count as sure |
| No claim of nearby chats on a seed | long 0.99, for 7% more of the seed's bytes |
| Free moves of chunks that cannot be under way | within the noise |
| 250 tokens, but no more than the request's limit | long 0.88 and short 1.00, by itself. The lab's limit is a reply's exact length, so no figure of ours could show what users gain. Not taken. |
