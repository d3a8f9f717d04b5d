# Staying private after the command has ended

**Decision, which stands.** A chatter that has fetched slices in private stays private at every later start, until those slices have gone. It says so, and says how to end it.

## The problem

`--private` was a property of one process. The slices stayed in the cache, and the next `kestrel list` or `run` without the flag advertised all of them to the trackers and to any peer that asked.
`TestAPrivateChatStaysPrivate` has a stranger ask.

## The options

We weighed these by reasoning, and built only the last.

| option | what goes wrong |
|---|---|
| delete private slices when the command ends | Hours of downloading are lost, and with them the promise that a fetched slice works offline. |
| save the flag as a setting | A program that embeds a node, or has its own settings file, is not covered. The chatter stays private after the slices are gone. |
| hide each private slice, and serve the rest | The hidden ones show by their absence. An ordinary chatter reports the slices that it uses and fetches what its neighbours wish for, so a peer sees which of those it never had to download. |
| **keep the whole chatter private while it has one** | Its uplink is lost to the swarm until then. A donor on the same machine is not affected. |

The record lists the slices that the chatter had *before* it turned private, and is written before the first fetch. So it needs no write for each slice, a crash cannot leave a private slice unmarked,
and a damaged record errs on the side of secrecy. A private chat that fetched nothing, as after `pull --all`, changes nothing for later commands.
