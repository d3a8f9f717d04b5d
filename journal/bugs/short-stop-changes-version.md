# If a client keeps under 16 bytes of a first reply that the node had finished, its conversation counts as new

**Open.**

**Found by** an outside test of the later fixes.

**How it showed.** After the model was replaced, the next turn came from the new version. The same happened if the node was killed after the first word.

**Cause.** A few bytes cannot be told from a made-up example, such as the label Yes, and taking them for a conversation [sent new ones to old weights](new-conversation-gets-old-version.md).

**Fix.** The case of a kill is fixed: short openings are saved at once, and taken back only when the reply ends whole. For the rest no fix is possible, since the two requests are the same byte for byte.

**Meanwhile.** Give `NAME~VERSION` as the model after the first reply, as the page and `kestrel run` do.

**Test.** `TestAShortOpeningOutlivesAKillButNotAWholeReply`, and the script of this name in `test/outside`, which is expected to fail.
