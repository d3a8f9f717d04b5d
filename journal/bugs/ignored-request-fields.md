# Some fields of a request were accepted and then ignored

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** `/v1/responses` ignored `max_tokens`, and a limit of 0 meant none. A last message from the assistant got a new turn instead of its continuation. Under `tool_choice: none` a call came back as content. GLM and Kimi K3 took a low or medium effort for their highest.

**Cause.** Each field was read, but nothing acted on it, or a template did not know its value.

**Fix.** The lowest limit that a request gives holds. A limit of 0 and a last message from the assistant are refused. A forbidden call fails the reply. A template gets the nearest level of effort that it names.

**Cost.** A client that ends a chat completion with the assistant's message now gets a 400.

**Test.** `TestFieldsAreHonouredAtEveryDepth`, `TestFieldsAreRefusedAtEveryDepth`, `TestAReplyThatIsNotWhatWasDemandedFails`, `TestLessEffortIsNeverTakenForMore`.
