# A reranker was refused because of a chat template that it never uses

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** `publish` and `serve --file` said `the model's chat template leaves out the user's message`, of a template that reads only the roles `query` and `document`.

**Cause.** The chat template was checked and compiled for every kind of model.

**Fix.** Only a model that chats has its template checked and compiled.

**Cost.** None.

**Test.** `TestARankedTextCannotSpellAControlToken`, whose reranker has such a template.
