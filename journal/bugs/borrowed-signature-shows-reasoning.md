# MiniMax M3's reasoning came as its answer, with its tags

**Fixed.**

**Found by** an outside test of the clients, with a scripted model.

**How it showed.** The content was `<mm:think>Lyon? No.</mm:think>Paris.`, with status 200.

**Cause.** Its template has `<tool_call>`, so it was taken for Qwen3. Only unknown families were searched for tags that the parser cannot read.

**Fix.** A known family's template is searched too, for pairs of tags for reasoning or calls that the family lacks. A reply that has one fails. That also covers Seed-OSS and Apriel 1.5. Single tags do not count, since Gemma 4's template has `<|think|>` only as a switch.

**Cost.** Such a model's replies fail whenever it reasons. To read its tags would be a new family, which we have no model to try on.

**Test.** `TestOtherTagsAreNoContentInAKnownFamily`, and the script `borrowed-signature-shows-reasoning`.
