# After a chatter loses its disk, an API conversation goes on with another version

**Inherent.** No fix can exist, as this page shows. A client avoids it by giving the model as `NAME~VERSION`, which every answer supplies. The chat page and the terminal do.

**Found by** an outside search for wrong answers.

**How it showed.** A chatter came back with an empty folder after a replacement. A client's next turn came from the new version with status 200. The answer did name that version.

**Cause.** Nothing on the machine knows the conversation.

**Why no fix exists.** Two things are required of a request that gives only a model's name.

1. A conversation that began with the old version gets that version or an error.
2. A new conversation gets the new version, even if its client puts example exchanges before the question.

Take any conversation with the old version, and call its next request R. Now compare two machines after the replacement.

- The first held that conversation, lost its folder, joined again, and gets R. By 1, it must not answer with the new version.
- The second has just joined. Its client's author liked those exchanges, and uses them as examples, so its first request is R too. By 2, it must answer with the new version.

Both have a new key, an empty folder, the same swarm and the same bytes. Any program does the same on both, so it breaks 1 or 2. Kestrel keeps 2, since a client with examples would otherwise fail after every replacement.

**Attempts to refute that.** Each tries to make the two cases differ.

| attempt | why it fails |
|---|---|
| Put the version in what clients send back: calls' IDs, signatures of reasoning, or invisible characters | Plain chats have no such field, and changed text is no longer a full local copy's. An example that was pasted from a real reply has the mark too, and would fail for good once its version had gone |
| Compute the old reply again, and compare | It needs the old weights, the sampler's settings and an unedited history. A pasted example matches as well |
| Keep the record of replies in the swarm | The key that says whose record it is went with the folder. A record that anybody can search lets members confirm a guess at a conversation |
| Keep a copy elsewhere on the machine | A container without a volume, or a new disk, loses that too |
| Set a cookie | It helps only clients that keep cookies, and names the client, not one of its conversations |
| Require 2 only of examples that no model wrote, and test the history against the old weights | A sampled or edited reply can be any text, so a real conversation fails that test too. And the swarm may have deleted those weights |
| Have trackers remember which addresses fetched the old version | The first machine may come back with another address, and the second may share one with it. A chat from an imported file fetches nothing |
| Refuse unknown histories for a week after a replacement | That breaks 2 for a week, and 1 afterwards |

The same proof covers every machine whose disk shows no trace of the conversation: one whose data folder was read-only while it answered, and one that was rolled back to a snapshot. Where a trace is left, [Kestrel refuses the turn](../gaps-in-the-record.md).

**Test.** None. Commit 56a64e4b has a script of this name that shows it.
