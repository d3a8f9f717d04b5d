# Two client packages were refused for fields that ask for nothing

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** OpenAI's Agents SDK got a 400 at every second turn, and Vercel AI's Ollama provider whenever it had tools.

**Cause.** The first copies a reply's other fields into its text part. The second sends `"tool_choice": "auto"`, which Ollama's API does not have.

**Fix.** Both are accepted. Any other `tool_choice` is still refused in Ollama's API.

**Test.** `TestWhatRealClientsSendIsAccepted`
