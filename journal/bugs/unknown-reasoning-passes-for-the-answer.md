# With Apertus's markup, the reasoning was glued to the answer

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** The model reasoned "Perhaps it is 1" and answered "7". The client got `Perhaps it is 17`.

**Cause.** Unknown markup was known only by words such as "think" in its tags. Every other control token was removed from the content.

**Fix.** Each control token that is no part of the dialect is classed while the model loads. One that the template has, but not in a plain chat, opens something other than an answer, so any word after it fails the reply. That also catches reasoning that a limit cuts, and Command A's `<|START_ACTION|>`. Any other fails it between words of the content. This holds for known families too, since a model may borrow their signature.

**What was tried.** Failing every control token between words would fail GLM's `<|begin_of_box|>42<|end_of_box|>`, Qwen-VL's coordinates, and nearly every reply of a model with random weights. So the tokens that fill the vocabulary or point to something are still only hidden, as is any within JSON under a grammar. One that begins a message fails the reply only with a role's name. We did not refuse every level of reasoning that changes an unknown model's prompt: some clients send a level in each request, and such a model may reason in no markup at all.

**Cost.** A model that writes such a token by mistake now fails the reply.

**Test.** `TestAnUnknownControlTokenJoinsNoTexts`.
