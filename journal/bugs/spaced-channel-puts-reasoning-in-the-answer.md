# With a space after `<|channel|>`, reasoning came as the answer

**Fixed.**

**Found by** an outside test of the clients, with a scripted model.

**How it showed.** LLM-jp 4.1 writes gpt-oss's markup with a space after each tag, and its reasoning was content.

**Cause.** The channel was recognised only by its exact text.

**Fix.** White space may precede its name.

**Cost.** None.

**Test.** `TestASpaceMayPrecedeAChannelsName`, and the script `spaced-channel-puts-reasoning-in-the-answer`.
