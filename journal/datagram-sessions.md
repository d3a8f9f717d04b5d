# Trackers that hold no connections

**Decision.** A peer has one session with each tracker. It is made of datagrams, and begins from a sealed ticket that outlasts the tracker's restarts. The tracker answers
each request on the goroutine that reads its socket, and sheds other work when that socket is never empty. This stands. It replaces [lean links](archive/lean-links.md), which are last
seen at 147818d. [The reference](../docs/contributing/network.md#sessions-with-trackers) has the protocol.

## The problem

Membership was a connection, so coming back cost more than staying. A restart meant 50,000 handshakes, and a tracker that was late was sent more than one that kept up.
[Six trackers on separate machines had collapsed](archive/tracker-overload.md#the-remedy-did-not-hold-on-separate-machines), and a restarted one had 700 of its 18,750 donors after a minute.
We first patched those sessions (fac553e), so that silence ends nothing for three minutes. Then we built datagrams beside them.

## The comparison

Each design had a virtual machine of 8 cores, which it shared with its crowd. They ran at the same time, once each.

    load run -program bin/kestrel -for 60s -pause 60s -restarts 1 -overload

| 50,000 peers | patched connections (d4f463e) | datagrams (2622a0c) |
|---|---|---|
| p99 lookup | **14.5 ms** | 22.5 ms |
| cores | 1.73 | **1.01** |
| peak memory | 1,459 MB | **671 MB** |
| p99 is under 50 ms again, after a pause of 60 s | 16 s | **4 s** |
| caught up after a restart with an empty disk | 53 s | **25 s** |
| lookups served in a second on one core, of 10,000 offered | 115 | **9,722** |
| the same, of 50,000 | 0 | **7,904** |

The last two rows decided it. Connections queue every request, so an overloaded tracker answers all of them too late. A short socket buffer drops most, and answers the rest in time.
The patched tracker also changed its mind about honest donors 100 times, mostly as it caught up, and the new one never did.

The second column includes 147818d, which packs the index, and a collector that runs at 50% growth instead of 100%. We did not measure those apart, so they have a share in the memory saved.

On `launch-small`, with both versions on the same machine and seed, p99 excess went from 36.9, 41.3 and 36.2 s to 34.7, 37.2 and 35.3 s, and mean excess from 10.8 to 10.9 s. We take that for no change.
A tracker there needs 21 MB instead of 35, and 13% more CPU.

## The bars

Later runs are in [tracker-tail-latency](tracker-tail-latency.md) and [tracker-failover](tracker-failover.md). These are at 520ac10. The hosts of the virtual machines were busy: the same program ran up to twice as slowly at one time as at another, and lost up to a third of a core to other guests on average.

    load run -program bin/kestrel -pause 60s -restarts 5 -overload

| one tracker with 50,000 peers | first run | second | third | bar |
|---|---|---|---|---|
| p99 lookup | 39 ms | 38 ms | **52 ms** | 50 ms |
| cores | 1.14 | 1.10 | 1.10 | 1.5 |
| peak memory | 678 MB | 680 MB | 684 MB | 700 MB |
| lookups that failed, of 648,000 | **1** | 0 | 0 | the run fails on any |
| peers dropped by a pause of 60 s | 0 | 0 | 0 | 0 |
| p99 is under 50 ms again after | **over 23 s** | 8 s | 4 s | 10 s |
| served of 50,000 lookups a second on one core | 8,467 | 9,302 | 9,712 | |
| that, as a share of its best | 100% | 81% | 100% | 80% |
| caught up after each of five restarts | 45, 37, 35, 26, 37 s | 26, 25, 25, 25, 25 s | 27, 26, 32, 31, 25 s | 45 s |
| orders before then | 0 | 0 | 0 | 0 |

In the first run every lookup was served 8 s after the pause, but p99 stayed at 110 to 280 ms. Memory reaches 766 MB while a tracker catches up.

**The share of its best is a noisy figure.** Six earlier runs, of nearly the same code, gave 48, 73, 76, 83, 94 and 98%, and the one in the comparison gave 53%. So we do not claim that it is always met.
What holds in every run is that the tracker keeps serving 4,700 lookups a second or more. Some of its work is wasted on lookups whose askers have given up, since a stream cannot take a request back.

**Six trackers with 150,000 peers: missed, though they no longer collapse.** Each had 4 cores of its own machine, and the crowd had 40 machines of 2 cores, behind tunnels. It joined in 180 s. We ran this once.

| 16,200 lookups a second | p50 | p99 | failed |
|---|---|---|---|
| the 30 s before the first tracker is killed | 5.6 ms | 40 ms | 0 |
| the 30 s after | 7.6 ms | 224 ms | 0 |
| the next 10 s | 9.6 ms | 107 ms | 0 |
| the 30 s after it is started again | 10 ms | 273 ms | **32** |
| the next 37 s | 6.3 ms | 58 ms | 0 |

The bar was no failed lookup, and 50 ms again within 30 s. It took 85 s from the kill, and 45 s from the restart. The restarted tracker had caught up with its 62,000 peers after 25 s, and had ordered nothing.
No tracker used more than 642 MB. We think that the 32 were second tries which the empty tracker answered first, with no holder. A real chatter asks again. The tail is probably the chatters who take a spare tracker and then give it up.

**With no tracker** (`scenarios/no-trackers.yaml`, three new seeds), no turn of 2,160 failed or was wrong, and p99 excess was 24.4, 23.1 and 19.4 s.

## What the first version got wrong

Its first run on six trackers, with a crowd that joined in 120 s, was far worse. Several trackers fell behind during the joining and stayed behind, and 8% of lookups failed after the kill.
Hosts took up to half of a machine's time in a like run, and the later run joined more slowly, so the changes below do not explain all of the difference.

| change | why | what it gains by itself |
|---|---|---|
| A peer that is turned away waits up to 30 s, and not 8 (1964320) | Each try is up to a dozen packets, and refusing them took an eighth of a swamped tracker's CPU. | In the 20 s after 61,600 peers had tried to join a tracker too slow for them, it dropped 6,000 datagrams a second or more without this, 1,400 in one run with it, and 3,000 to 20,000 in another. The hosts' load differed more than that, so the gain is not shown. |
| A swamped tracker refuses TCP from its members (4113ffd) | Peers that heard nothing took their UDP for blocked, and used up the handshakes. | Sessions lost under overload fell from between 138 and 260 to 4 at most. |
| A busy tracker reads and sends once in each millisecond (bcd31e9) | It woke for each packet. | 1.16 cores instead of 1.30, on the same three machines. The median lookup takes 1.6 ms longer. |
| Candidates are sorted as integers (5fa6ea8) | Sorting was a third of a lookup. | In `BenchmarkQueriesAmongFiftyThousand`, a tenth less time for a lookup, and a third less for neighbours. |
| A new session goes over what the node holds (520ac10) | Each peer asked its store about 100,000 slices. That is 3 ms for a real one, but it starved the crowd's machine. | The median restart took 26 s instead of 50, on the same three machines. The tracker is no faster. |
| A silent session has five repeats before it moves to TCP (beca5a2) | One peer in 150,000 was dropped after a pause, and this is the likeliest way. | None in the next 150,000, which proves little. Its test fails without it. |

## Wrong guesses

- **That the code would shrink from 2,300 lines to 700.** It grew by 440. A manifest is megabytes, and calls and orders are pushed, so a session needs a window and repeats in both directions. Package `datagram` alone has 1,240 lines.
- **That the reader was waiting for the index's lock,** since it dropped packets while two cores were idle. A trace showed 3 to 5% of its time there. Raising its priority above the tunnel's gained nothing either.
  It is simply busy: 35 µs for each request, of which three fifths is in the index. So one tracker's limit is about 25,000 requests a second on such machines, and 50,000 peers send nearly that. Half of them are heartbeats.
  More readers could gain at most 1.6 times, unless draws stop writing to the index. [We tried both later](tracker-tail-latency.md), and found that the lock did set the tail after all.

## What it costs

- A donor whose process is killed is noticed after 8 s of silence. In a small swarm, its TCP connection used to tell at once. The bound on repair always allowed those 8 s.
- A session has no forward secrecy, and somebody on its path can end it. [SECURITY.md](../SECURITY.md) says so.
- A peer whose UDP becomes blocked takes about 45 s to move to TCP.

We took each of nine protections out in turn, against replay, forged addresses, old tickets and reused keys. The tests noticed eight, and now notice the ninth, a forged retry.
