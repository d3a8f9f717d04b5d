# What an operator sees of a launch

**Decision.** Each heartbeat carries the peer's rate of upload, and how late its chat is. A tracker sums these up when it is asked, shows them as claims, and decides nothing on them. This stands.

**Problem.** A swarm that was starved of upload had three copies of everything, so every page called it healthy. The seed's chart multiplied a measured uplink by the load of one moment, and so missed whatever was sent between two heartbeats.

| question | choice | what we did not do |
|---|---|---|
| Is a late swarm unhealthy? | No. `/healthz` is as it was, and the public page now says only that every model has enough copies | One lying chatter could otherwise set off the operator's alarms |
| Which lateness? | That of the turns which are waiting now: their wait, less what their own downlinks needed | The urgency in requests has bonuses in it. Finished turns would say nothing while every chat is stuck |
| Who works out a rate? | The peer, from its count of bytes | A tracker would need a chatter's running total, which tells how much it has been used |
| Where are the names? | In the operator's folder. A tracker gives figures by an invite's key, and only to the signing key | Every member reads the catalogue |

A chatter keeps to a few trackers, so in a swarm with many each shows only its share.

**Enrolling thousands.** An enrolled invite is in two lists, and takes 179 bytes of the signed catalogue's 1 MiB. At 4,096 invites a catalogue with all its profiles could have refused a ban. At 3,200 both fit, which a test checks.
A shorter encoding would have needed a new format. 9144a3cb refuses a catalogue with over 1,024 invites, so `enrol` says when a swarm has passed that.
