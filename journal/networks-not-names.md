# A tracker counts networks, not names

**Decision.** A tracker counts networks, and not identities, when it names sources, counts popularity, catches up and audits. This stands.

Identities are free and addresses are not. Four things in the tracker counted identities, and one member could abuse each. All four now count networks (a /24, or a /48).
Where every peer has a network of its own, as in the lab, none of them changes anything.

    go test ./internal/tracker/... -run 'FalseHolders|Wild|Vote|ComeAndGo|Addresses|SilentNames'

## Sources

**The problem.** 250 chatters on one address claimed every slice and a boundless uplink. They filled the sample of holders, then won the draw among those sampled, and pushed honest peers out of
the list of recent fetchers. They also raised the typical uplink so far that honest uplinks of 1 and 10 MB/s both fell to the lowest weight. And the tracker passed on whatever address they gave.

**What we built.** The sample is of 32 networks. In the answer networks take turns, best first, and where there are three or more, each has at most two places. The list of fetchers
drops from the network that has most in it. The typical uplink is a mean of the networks' means. `network.Vet` keeps a peer's first address only if the peer connected from that network.

With real nodes on loopback, five donors and 250 such names, a chat takes 70 to 80 ms, against 70 to 90 ms with none, with the seed up or down. Nobody dials the address that they named. A lookup of a slice
with 4,000 holders went from 8.6 to 9.8 µs (one run each, on a busy machine).

**Not chosen.** Dividing a peer's weight by the names in its network would undervalue a campus, and still leaves the sample full of liars. Putting audited donors first would change every honest answer,
where a fast chatter is often the best source. Auditing every chatter catches a name, and the next name is free.

**What is left.** Each lying network still gets two places, and one of them may be first, so a chatter must not wait on a source that has yet to deliver. Sixteen lying networks can fill an answer.
A peer can still name another port or address in its own network, and any public IPv6 address, which a tracker that sees it over IPv4 cannot check. What arrives there is the start of a handshake.

## Popularity

**The problem.** A chatter's uses were counted once a session, so each redial was a new vote. One name made a chat fetch ten times what it needed.

| option | what goes wrong |
|---|---|
| one vote for each identity | Identities are free. |
| one vote for each network, for all that any of its chatters used | In a swarm on one network, every slice that anyone ever used would look certain. |
| **one vote for each network, shared by up to eight chatters** | We chose this. A newer chatter replaces one that has left. |

Ballots are kept, so that a vote can be shared afresh and taken back exactly. They expire after six hours, which replaces the hourly halving of counts. In the index's test, 250 names on four networks beside 16 honest
ones used to lift their slice to 99% of chats, and now to 20%. With real nodes, a chat fetched 1,120 kB both before and after one name had voted a hundred times.

**What is left.** Before any honest chat, the liars are the whole electorate. That wastes idle bandwidth on prefetching, and only the chatter can tell that its guesses go unused.

## Catching up

A tracker that loses half its donors supposes that it was cut off, and orders nothing for 25 s. A dozen names that said hello and left every 15 s kept it in that state for ever. It now counts networks that have
an established donor, and makes that supposition at most once in five minutes. A wrong guess the other way costs only spare copies. So does the price of the change: a swarm on fewer than eight networks
never supposes it. Likewise only established donors have a say in whether late heartbeats are the tracker's own fault.

While it is catching up, `kestrel status` says so, and how many slices look short so far. A model whose manifest the tracker lacks used to show no slice at risk, and now shows all.

## Audits

Probation made a new target. A newcomer cannot count until it is audited, at most 256 audits run at once, and a silent peer holds one for 30 s. We found this by reading, and the test then showed it:
300 silent names left no audit for an honest newcomer. A network now has at most four running.
