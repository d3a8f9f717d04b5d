# Muse Spark's reasoning and headers were run together with its answer

**Fixed.**

**Found by** an outside test of the clients, with a scripted model.

**How it showed.** The content began with `to=self` and the reasoning, with status 200.

**Cause.** That family marks reasoning by a message's recipient, and no tag of its has a word such as "think". So it passed for a family without markup, whose control tokens were removed.

**Fix.** It has an entry among the families, for its headers only. Tools are still refused. To fail at its tokens would have failed every reply, since even a plain answer has a header.

**Cost.** None.

**Test.** `TestAMessageToItselfIsAModelsReasoning`, and the script `reasoning-to-self-is-the-answer`.
