# If a client kept under 16 bytes of a first reply that the node had finished, its conversation counted as new

**Fixed.**

**Found by** an outside test of the later fixes.

**How it showed.** After the model was replaced, the next turn came from the new version. The same happened if the node was killed after the first word. By the code, a history that matched only the openings of two versions' replies also went to the newer.

**Cause.** A few bytes cannot be told from a made-up example, such as the label Yes, and taking them for a conversation [sent new ones to old weights](new-conversation-gets-old-version.md). The two requests are the same byte for byte, so no choice of a version is right for both.

**Fix.** Such a turn is refused with a 400, which names the models that go on with either version. That happens only if no whole reply shows the version, and a version other than the current one once began its reply to those very messages in that way. Short openings are saved at once, so after a kill or a stop that the node saw, the conversation goes on with no error.

**Cost.** A made-up example is refused too, if a replaced version once had the same system message and question, and began its reply as the example does.

**Test.** `TestAFewBytesOfAWholeReplyGetNeitherVersionUnasked`, `TestAnOpeningThatTwoVersionsShareDecidesNothing` and `TestAShortOpeningOutlivesAKillButNotAWholeReply`
