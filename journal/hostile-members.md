# Sharing among networks

**Decision.** Connections, memory and upload are shared among networks, and not among identities, because identities are free. This stands.
[Fair shares](fair-shares.md) has since narrowed the rule for the uplink.

**The problem.** Identities are free, and every limit and queue counted identities. Two that claimed to be late, or four that read nothing and redialled, left a chat
without one byte from the seed, and without an error. Idle connections from two addresses closed a donor. Unfinished frames from one held 603 MB of the seed's memory.

Addresses are what an attacker has to pay for, so there is now one notion of a peer's network, `network.SubnetOf`, and everything scarce is shared by it.
Private addresses each count as one, or a swarm on a LAN would be a single network. A relay tells the called end of a circuit the caller's subnet,
or each tracker would lend attackers a network that honest callers share.

## Connections

| option | why not, or why |
|---|---|
| a fixed cap for each subnet | A cap that suits a campus lets a few subnets fill a volunteer. The old one was two thirds for an address. |
| close a connection of the subnet that has most | The strongest: it takes 100 subnets to fill 100 places. But it must choose a victim, in four places that know nothing of what a connection is worth. |
| **a subnet may hold a quarter as many as are free** | One comparison, the same for handshakes, connections, calls and circuits. Four subnets leave 40 of 100 places free, but 17 leave none. |

These were weighed on paper, and we built the last.

## Frames

A frame between peers could be 2 MiB, only so that one message could list every slice of a model. We thought of a memory budget for each subnet, but splitting that list
is simpler: the limit is now 64 KiB, about what the connection itself costs. An attacker's connection held 2,686 kB of heap, and now holds 194 kB, its own end included.

## The uplink

Serving the latest chat first is worth much to honest crowds, and lateness is only a claim. The question was how little of that order to give up.
These are p99 excess in seconds, the mean of four seeds in the simulation. A seed's figure moves by about 10 s on `true-size`.

| rule | `true-size` | `launch-small` |
|---|---|---|
| none | 68 | 30 |
| every waiting subnet is assured of 80% of an equal share | 115 | 120 (two seeds) |
| of 40% | 89 | 55 (two seeds) |
| a subnet with over a sixth of the last 2 s waits for lighter ones | 81 | |
| **the same, over 10 s** | 72 | 32 |

An equal share is the textbook answer, and holds against any number of subnets. But in a crowd nearly everybody is below an equal share, so it decides nearly every batch, and the order is lost.
The rule that we kept touches only the few who take much, and so holds against five subnets at most. It is not free: with the changes below, the p99 ratio over 60 small drawn swarms went from 2.00 to 2.15
(+0.15, with an interval of −0.02 to +0.31), and the mean ratio from 1.84 to 1.99. The rules with an equal share were tried in the simulation only, and never merged.

**Wrong guesses.** We expected that rule to be enough. Against real nodes it was not, for two reasons.

- *The upload cap was a second queue.* A `rate.Limiter` serves callers in order, so a chat's chunk waited behind 250 connections' batches, and behind those of connections that had hung up.
  The chat took the seed for slow and asked for less, until it had 2% of it. Now subnets take turns at the cap (`network.Cap`), and the chat had about 25%.
- *Attackers could steer the window.* Its size followed the round trip of the last few receivers. Serving a peer that answered pings late opened it, and serving the near, honest one shut it after a chunk or two.
  We first saw this as a test that took 65 s only on a busy machine, and blamed the seed's pioneer. The attack now delays its pings on purpose, and the average spans a whole window.

A seed's "busy" now counts as progress for 4 minutes without a chunk, so a starved chat fails after 5.

## Against the bar

This section is history. [The bars have since changed](hostile-bars.md).

The bar: with 250 identities on four networks, no chat fails, and none takes over 1.5 times as long as beside four honest, busy networks. **It is not met.**
`make hostile` times four chats under each attack, on loopback with capped uplinks. These are the worst chat's time over its usual one, from one run at a858853 on a busy machine.
Usually a chat takes 5.8 s when only the seed has the model, and 2 to 3 s from three donors, where repair takes 3 to 4 s.

| attack | only the seed has it | only donors have it | repair, s |
|---|---|---|---|
| claim to be late | **1.6** | **failed** | |
| acknowledge early | **7.3** | **failed** | |
| read nothing and redial | **2.9** | **failed** | |
| leave frames unfinished | 0.3 | **1.8** | 5 |
| vote for everything | 0.5 | 0.9 | 3 |
| hold idle connections | 0.3 | 1.1 | 4 |
| pose as holders | 0.4 | 0.8 | 5 |
| pose as donors | 0.5 | 0.8 | 5 |
| send unasked chunks | **8.4** | **2.0** | 14 |
| say hello and leave | 0.3 | 0.7 | 3 |

Status never counted a false copy in the trials that got as far as a repair.

The failures were a gap in the rule, which at first protected only asks that an engine was waiting for. A swarm's second chat also prefetches. Those asks starved at every donor,
and filled its pipelines, so that it could make no other. Now prefetching is protected too, and a test has two chats under the first attack. The table is from before that.

What is left belongs to the scheduler. It believes receipts for chunks that it has yet to write, and it gives a new source that sends rubbish as good a try as one that has delivered.
