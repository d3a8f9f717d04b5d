# A chat that a person watches outlasts an outage

**Decision, which stands.** A conversation in a terminal or on the chat page waits up to 30 patiences for a listed version's weights, and goes on when a source is back. The APIs and a scripted `run` still fail after one.

**Problem.** With the tracker and the seed dead for 90 s at a launch, all 24 chats failed. With a real model, such a chat may be hours old.

| option | why, or why not |
|---|---|
| a longer patience for everybody | a program cannot see why it waits, and must be told |
| ask again for the whole reply | the words so far would be computed and shown twice |
| wait for ever | a slice that is lost for good, or a firewall, would never be explained |
| **begin the failed fetch again, inside the chat** | the engine keeps its state, and the status line and the page already say that a source is being sought |

The chat does not wait for a retired version, which has no seed, nor during a pause or a ban. Before its first word it still turns to another version that can start on this machine.
With `--patience 2s` and `host` dead for 20 s, the API failed after 4 s, and the page's endpoint and a terminal both finished their replies once `host` was back. That was one run.

**The wait for news.** With the weights on disk and `host` killed, each `run` took 5.1 s, and now takes 2.1 s (three runs each, on loopback; 0.1 s with `host` up).
The dial of the seed had gone on waiting for a tracker to put a call through, though a stand-in is of use only if it can be dialled directly.
What is left is a second each for the tracker and the seed, which are tried over UDP first: only TCP reports a refusal. Trying TCP at once would remove that, but cost every healthy start a second handshake.
