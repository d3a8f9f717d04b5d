# Keeping an owner's limits

**Decision.** An owner's limits apply while the node runs.
A donor comes down to a lower disk cap once others have proved their copies, and a pause cuts the node's connections without stopping it. This stands.

**Problem.** A donor restarted with `--disk 400MB` still held 1.1 GB ten minutes later, because it deleted a copy only on a tracker's order and three proofs. Limits could not change
while a node ran, and the monthly cap worked by shutting the whole process's nodes down, page and API included.

## Coming down to a lower cap

The cap beats the floor, but the swarm's last copy must not go. Three ways to know that a copy is not the last:

| | |
|---|---|
| a tracker's word | it lists a dead holder for up to 15 s, and two donors that shrink together each see the other |
| a proof for every slice | a volunteer gives others 4 proofs a second, so 10,000 slices take 40 minutes from one witness |
| a sample from each witness, and then the tracker's word for the rest | taken |

The eviction rule prevents two donors from relying on each other by rank: a witness must outrank the donor. That cannot serve here, since the highest-ranked holder must be able to
shrink too. Instead a donor refuses to be a witness during its round, and asks the tracker again after the proofs; `internal/peer/donor/shed.go` has the argument.
Donors that collide both fail, and a random pause draws them apart.

In `kestrel demo`, `kestrel config disk 40MB` took a donor from 11,884 slices to 1,855 in 3.2 s. `kestrel leave` on another took 18 s for 254 MB, and every slice
still had three copies. Each was run once, on loopback.

A witness that lacks only a few of its slices passes the sample. So can one that lies on purpose, and then a last copy is lost; a seed restores it. A donor with no tracker cannot know, and keeps everything.

## Pausing

We first thought of what the monthly cap did: stop the nodes, and start them again. But a donor reads its whole disk when it starts, which quiet hours would make a daily cost, and
the owner could not chat meanwhile with what is already here. A rate of zero is worse: the trackers would count copies that nobody can fetch.

So the pause is in the network's host, beneath every protocol. It breaks all connections, and makes and accepts none. Everything above sees an outage, which it must survive anyway.
`pause`, quiet hours, the monthly cap and `--offline` are four reasons for that one state. Under `strace`, a paused donor sent nothing in 12 s, starting 1 s after the command,
and `run --offline` made no `connect` or `send` call, against 12 without it. A port mapping is still renewed with the router.

## Starting at boot

The test of `service install` uses a stand-in for `systemctl`. We also tried it by hand with systemd 252, in a Debian 12 container booted by `systemd-nspawn`, as root and as an ordinary user.
Both services started, came back after a reboot with nobody logged in, and were removed by `leave`; the user's was also killed, and was restarted.

That found what the stand-in could not: root's service had no `$HOME`, so it could donate but found no engine to chat with, and both kinds lost `--llama-dir`. Both are mended.
launchd and Windows's services have never been tried.

## A wrong guess

A chatter first trimmed its cache to the cap as it started. An existing test then showed that `run --cache 10kB`, which fails as too small, had emptied the cache on the way.
The first trim now waits 30 s.

## Privacy

Reporting no use was not enough. A member could learn a chatter's slices by asking it, by auditing it, from the tracker's list of those who are fetching a slice, and from the peers that
a busy seed names. `--private` closes all four, and so uploads nothing. Those whom it asks still see its requests; only `pull --all` hides those.
