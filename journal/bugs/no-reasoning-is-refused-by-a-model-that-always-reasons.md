# Turning reasoning off was a 400 with Qwen3.8 Max

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** All three APIs said that the chat template refuses the conversation.

**Cause.** The template raises an error if `enable_thinking` is false. The level was lowered, but that variable still came from the request.

**Fix.** If no rendering with reasoning off succeeds and the lowest level does, `none` stands for that level. Seed-OSS and MiniMax M3 are turned off by variables of their own, which a client [can now set](kept-reasoning-is-refused.md). We do not set those, since we could not try what their models then write.

**Cost.** None.

**Test.** `TestAModelThatAlwaysReasonsTakesNoneForItsLowestLevel`.
