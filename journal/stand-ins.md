# Stand-ins: a swarm that outlives its trackers

**Decision, which stands:** while no tracker answers, nodes attach to the seed and to a few donors, which run the tracker's own index for their members and put their calls through.
The invite carries the seed's address. While a tracker answers, none of this runs. [The reference](../docs/contributing/stand-ins.md) has the details.

## The problem

With no tracker, running chats went on among their neighbours and [remembered peers](remembered-peers.md). But a newcomer knew only the trackers' addresses, so it could not even
get the catalogue, and nobody behind NAT could be newly reached. In `scenarios/no-trackers.yaml`, where both trackers die at 60 s, 236 of 720 turns failed at 55b2be3.

## The options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
|---|---|
| a distributed hash table | Every donor would announce thousands of slices, at all times, for a rare event. It is also a second index to defend, and free identities can surround a key. |
| naming peers over the exchange's own connections | The scheduler knows a neighbour's slices only while it wants that model, and the seed knows none. A donor behind NAT that nobody has used for five minutes has no neighbour left to introduce it. |
| starting a real tracker on the seed | It would give orders on a partial view, and nothing would be left when the operator's one machine is down. |
| **stand-ins, on connections of their own** | chosen |

A stand-in reuses package `index` and the tracker's messages. So its answers have what made the tracker's good: sources drawn by spare uplink, networks taking turns, those who
have just asked named to those who ask next, and the counts for prefetching. The scheduler did not change.

## Whose word is an address?

A tracker names only addresses that it has seen, and is the operator's. A donor that stands in is anybody, and can name a victim. We considered having trackers sign each peer's address, which would
prove it. But newcomers and peers that move have no such proof when it is needed, unless the seed is up, and then the donors are not asked. So the addresses are rationed instead. The scheduler never sees
them: the host keeps them, refuses those that point inwards, and allows 8 dials a minute that do not find their peer in any one network.

A ration for each stand-in alone would let one member, by claiming a port where nothing listens, use up its honest stand-in's. A ration for each target alone would let a liar shut an honest network out.
So it is kept for each pair, with a looser one for the stand-in as a whole.

## The result

At 520ac10, on three new seeds, none of the scenario's 720 turns failed, and p99 excess was 24.4, 23.1 and 19.4 s.

    kestrel-lab run scenarios/no-trackers.yaml --seed 8918 --out out/no-trackers    # and 8919, 8920

## A wrong guess

At first every chatter attached to two donors as well as the seed. In a run with a fifth of the scenario's nodes, donors turned 832 attempts away, since each has room for 8 and
there are six chatters to a donor. Now a chatter that has the seed leaves the donors alone, and remembers those that the seed names in case it dies too.
