# The `name` of a system message or of an assistant's never reaches the model

It broke the rule that a field is honoured or refused. In a conversation of several agents, the model could not tell who had said what.

**Found by** reading the code, and then shown with ten real templates, each of which lost at least one name.

**Cause.** Only a user's name was put before the text when the template had no place for it. The APIs also lost the name of an opening system message when they joined those, and `responses` lost an assistant's.

**Fix.** Every writer's name goes before the text, unless the template shows it for that role. `responses` no longer joins the messages of two assistants.
The exception is a message that is only a call in plain text. With the name, Llama was shown a whole reply that said only "bot:", and Mixtral a call after words, which fails if it is copied.

**Test.** `TestEveryWritersNameReachesTheModel`, `TestEveryWritersNameReachesTheEngine`
