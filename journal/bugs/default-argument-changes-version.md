# An agent's conversation changed version if its client filled in a call's defaults

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Vercel's AI SDK sends a call back with its arguments as zod has parsed them. When the model was replaced while a tool ran, the agent's next step was answered by the new version, with no error.

**Cause.** A reply with calls was recognised only by a hash that covers all of their arguments.

**Fix.** It is also recognised by the id of its first call. For clients that make up their own ids, its text and the names of its calls count too, together with the conversation before it.

**Cost.** A reply with calls leaves two more fingerprints.

**Test.** `TestACallIsRecognisedAfterItsDefaultsAreFilledIn`, `TestACallKeepsTheIDThatItsChatterHasRecorded`
