# Gemma 4's earlier words and calls stood outside any turn

**Fixed.**

**Found by** rendering agents' conversations with Gemma's real template, and reading the prompts.

**How it showed.** If the model had said "At once." before a call, then from the user's next message on its later calls and its answer came after the end of its turn, with no speaker. So did any message that followed another of the assistant's.

**Cause.** The template ends the model's turn after each message that has content, but opens one only after the user has spoken. We had allowed for that only in the turn that was going on.

**Fix.** The assistant's consecutive messages are joined, and all that it said in an earlier turn goes into that turn's last message. The test is `TestAllThatGemmaSaidStaysWithinItsTurn`.
