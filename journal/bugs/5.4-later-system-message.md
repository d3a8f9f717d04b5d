# A system message in the middle of a conversation never reached some models

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** With gpt-oss or Qwen3.6, such a message added no tokens to the prompt, and the answer was 200.

**Cause.** Their templates skip any system message but the first, without an error.

**Fix.** The conversation is first rendered with a marker in place of each later system message. If one is missing, or the template refuses, those messages are put in the user's. The same is done for an opening system message and for a user's name. What the assistant said before a call is now a message of its own for Llama 3, whose template dropped it.

**Cost.** A conversation with later system messages is rendered twice.

**Test.** `TestEveryMessageReachesTheModel`.
