# With DeepSeek V3.1, a response that followed a reply was written in the user's place

**Fixed.**

**Found by** an outside test of the clients, with a scripted model.

**How it showed.** The input of `/v1/responses` ended with the assistant's message, and the answer was the user's next question.

**Cause.** Such a template opens the model's turn only after the user's.

**Fix.** If the assistant has spoken last, the conversation is also rendered with a user's `...` after it. That prompt is used unless both end with the same tag. To see whether `add_generation_prompt` adds anything would not do, since many templates ignore it and always open the turn.

**Cost.** One more rendering, for such requests only.

**Test.** `TestAPromptOpensTheModelsTurnAfterItsOwnReply`, and the script `response-after-a-reply-opens-no-turn`.
