# What a fault costs beyond itself

**Decision, which stands.** A source that holds a chat up and does not answer is pinged every second. A full QUIC window answers with one packet, and a seed's redial time counts from the start of the last dial.
A chat then goes on within about a second of its seed's return. Nothing that we tried for liars or for small caches gained enough to ship.

All runs are on virtual links with no profile. Figures are seconds of excess, as "worst turn / mean".

## How much there is to gain

We ran six swarms of `kestrel-lab draw --hard --max-gb 10` with and without their events, churn and liars, once each, at b8300b2a.

| p99 | `hard-1002` | `hard-1012` | `hard-1017` | `hard-1019` | `hard-1037` | `hard-1040` | sum |
|---|--:|--:|--:|--:|--:|--:|--:|
| with | 55 | 107 | 20 | 61 | 16 | 32 | 292 |
| without | 52 | 89 | 18 | 46 | 16 | 30 | 250 |

So all faults together cost a seventh, and that includes the uplink that they take away. In seeds 1001 to 1064 no reply was wrong, no finished run had a failed turn, and nothing crashed.
Four runs were stopped by hand with turns still open. All four have lossy links without UDP.

## A seed that comes back

Three chatters on 50/10 Mbit/s fetch a new model of 100 MB from a seed on 100 Mbit/s, with round trips of 70 ms. With no fault they lose 7.4 / 6.5. The seed goes at 6 s, or at 1 s, which is before they arrive. These are means of two seeds.

| the seed is | before | after |
|---|---|---|
| cut off for 8 s | 15.9 / 15.3 | 14.8 / 14.2 |
| for 14 s | 22.3 / 20.9 | 20.7 / 20.2 |
| for 20 s | 28.7 / 27.7 | 26.3 / 25.8 |
| killed for 4 s | 13.3 / 12.5 | 11.3 / 10.6 |
| for 8 s | 21.4 / 19.2 | 16.8 / 15.7 |
| for 14 s | 27.9 / 27.0 | 21.9 / 21.5 |
| cut off for 8 s when they arrive | 15.3 / 14.4 | 14.0 / 12.4 |
| for 14 s | 22.7 / 20.8 | 19.7 / 19.0 |
| dead for 14 s when they arrive | 23.5 / 21.3 | 19.7 / 18.5 |

A pause already cost no more than its length. The other faults had three causes.

| cause | fix |
|---|---|
| A restarted seed resets a connection at its next packet, but QUIC had backed off for seconds. A silent source was pinged once, after 10 s. | It is pinged after 1 s, and then every second until it answers. |
| After a cut the seed's window is full of lost packets, and its own probes double their gaps. It acknowledged a ping, but could send nothing that would show it the losses. | After half a second and three round trips of silence, one packet may exceed the window. **Without this, the pings gained nothing after a cut:** 15.6, 22.1 and 29.5 in the first three rows. |
| After the reset, and after each dial of 4 s, the seed was avoided for 5 s more. | The 5 s count from the start of the dial. |

**What it costs a slow host.** A source that answers is pinged after 1, 2, 4, 8 and then every 10 s of silence. One that does not gets a small packet a second from each chat that waits for it, and sends its extra packet only when one arrives.
A seed whose handshakes time out is dialled every 5 s, as one that refuses them always was, where it used to be every 8 or 9.
We tried 120 chatters at a seed and a tracker that share 10 Mbit/s. With the seed killed for 12 s, p99 went from 35.8 to 32.7, in one run. With it cut off, it went from 46.3 to 46.8, over four seeds, since some of so many chatters fill that link at once anyway. No turn failed.

At first background copies pinged early too. That changed how donors spread a model, and one of the simulation's tests missed its limit, with 126 s against 125. Nobody waits for those copies, so now only a chat's asks count.

| on other swarms, p99 | before | after |
|---|--:|--:|
| `hard-1017`, `1037`, `1039`, `1058`, `1061` and `1063` together | 112 | 100 |
| `hard-1042`; `hard-1046` | 23.0; 14.2 | 23.4; 14.5 |
| `hard-1002`, with its own seed and with seed 2 | 55; 46 | **70**; 39 |
| `flat-half`, seed 12 | 31.1 | 30.0 |
| `launch-night --fraction 0.1 --until 200`, simulated; its mean | 53.7; 11.7 | 56.8; 11.1 |

We take all of that for noise. The runs on packets had the first version, in which copies pinged too.

**Not tried:** dialling a silent seed afresh beside the old connection. It would also mend TCP, whose back-off no ping can shorten. But a choked seed looks the same, and would get a handshake from every chatter.

## Liars and deaths among donors

Three chatters on 50/10 Mbit/s fetch from ten donors and a seed on 20 Mbit/s. Two of the donors stall, or the three busiest are killed. These are means of three seeds, and with no fault they are 7.1 / 6.5.

A trace showed the cause. A stalling peer says that it is idle, so it gets the most asks. They fill over half of the downlink's window for 1.5 s, while the link idles. Its first back-off is only 0.2 s.

| | stall | kill |
|---|---|---|
| before | 9.0 / 8.5 | 9.8 / 9.2 |
| any overdue ask counts as contested | 8.9 / 7.8 | 10.2 / 9.8 |
| it does not count against the downlink | 8.8 / 8.1 | 10.3 / 9.5 |
| (a) that, and sooner for a source that has never delivered | 8.8 / 7.8 | 10.0 / 8.8 |
| (b) such a source gets a back-off of 3 s when it loses its asks | 8.1 / 7.6 | 9.3 / 8.8 |
| the pings, **which shipped** | 9.1 / 8.5 | 9.1 / 8.5 |
| (a), (b) and early pings | 7.2 / 6.6 | 9.4 / 8.6 |
| (a) and (b) only outside a crowd, on later code that had 9.4 / 8.4 and 10.7 / 9.9 | 10.8 / 9.6 | 11.4 / 10.0 |

The last row but one looked like a cure. But in a crowd every source is new and late. With (a) and (b), `flat-half` went from 30.0 to 36.5 and `hard-1046` from 14.5 to 17.4, once each. Seven drawn swarms together had 175, against 173 for the pings alone. That build also let guesses take all of a cache's room, which only two of them could feel. [The patch](archive/doubted-sources.patch) is kept.
A better sign than lateness would be that no packet at all comes from a source. The governor knows that, and the scheduler does not.

At a launch, a sixth of the volunteers stalling, boasting, corrupting or leeching added 0.8 to 2.6 s to a mean of 12.2. That is about the uplink that they withhold. Killing or pausing the busiest third of the chatters added nothing.

## A tracker that is away

In the same swarm, the only tracker was cut off, paused, killed or wiped for 14 s just before the chatters came. The worst turn rose from 6.4 to between 13.5 and 14.6.
A newcomer turns to the seed after a second, but the seed can name no donor, because donors attach to it only after 15 to 20 s. We left that, since the delay keeps a tracker's restart from sending them all to the seed.

## A cache that is a little too small

A third of the hard swarms have such chatters, and in several they are the p99: 170 s in `hard-1014`, and 50 s in `hard-1044` and `hard-1047`. Nearly all of that is the downlink's time for experts that were evicted.

[Five orders of eviction](swarms-of-every-kind.md#no-swarm-can-keep-the-worst-ratio-under-3) had been tried, but none that knew the engine's place. We replayed the asks of 322 such chatters, and charged a turn its refetched bytes and 0.25 s for each further stop. These are the sums of each swarm's worst turn.

| | seeds 1001 to 1064 | 145 seeds from 2000 |
|---|--:|--:|
| least recently used, as it ships | 456 | 973 |
| a layer that is larger than the cache begins with the experts that are here | 447 | 957 |
| that, and a prompt spares the layers ahead of it | 462 | 971 |
| least often used | 519 | 988 |
| the longest expected wait, from fading counts, the layer and the last token's picks | 427 | 923 |
| least recently used, but only as many chunks go as are needed | 349 | 801 |
| knowing the future | 166 | 331 |

No order gains over 6%. Evicting part of a slice gains a fifth, but only because these models have as few as eight experts, so that the cap's remainder of less than one slice matters. A real model has thousands, and finished files would have to be written again. We did not build it.

Guesses may take half of a cache's free room. With all of it, six chatters whose caches just held a new model went from 15.0 / 12.6 to 14.2 / 11.9, over six seeds. With caches that were too small they went from 12.0 / 9.7 to 11.8 / 10.1, and `hard-1017` and `hard-1037` did not gain.
A wrong guess is newer than other models' slices, and would outlast them, so the half stays.

## The floor of a restarted chatter

The worst turn of `hard-1032` is 30 s, of which 25 s are surplus. Its chatter was killed in its first turn. That turn is left out, but the next one's floor still assumes that it fetched all its slices. No swarm could avoid that excess.
