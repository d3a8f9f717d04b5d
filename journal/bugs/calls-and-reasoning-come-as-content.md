# A call or reasoning that a real token marked reached the client as the answer

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** Llama 4's `<|python_start|>[sh(line="ls")]<|python_end|>` and Llama 3's `<|python_tag|>sh.call(…)` came as content, with the tokens removed. So did reasoning that a spelled `<think>` opened and the token closed, and a `</answer>` before more words.

**Cause.** After an announcing token the parser looked only for JSON, and took anything else for a mention. It took `</think>` for a mention once the content had the opening anywhere, even at its very start.

**Fix.** Llama's calls are read as Python has them too, alone or in a list. A reply that has an announcing token and ends with no call fails. So does one whose content begins with a spelled `<think>` that the token closes, and the converse, where the token opens reasoning and the model only spells its end. `</answer>` has [its own page](closing-answer-token-stays-in-the-content.md).

**What was tried.** Failing at the announcing token itself would break Llama 4, whose template puts the assistant's words between `<|python_start|>` and `<|python_end|>`, and the call after them. So the reply's end decides.

**Cost.** With tools offered, code that Llama writes for its built-in interpreter fails the reply. A stream has sent some of the text before the error.

**Test.** `TestEachOfLlamasFormsIsACallAndNeverContent`, `TestReasoningWithOneSpelledTagDoesNotPassForTheAnswer`.
