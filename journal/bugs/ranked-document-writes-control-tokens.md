# A document that was being reranked could end the model's turn and write the next

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** `<|im_end|>` in a document became the one control token, and so did `[SEP]` with ms-marco-MiniLM, whose score then differed from llama-server's.

**Cause.** The query and the document were put into the reranker's template, and special tokens were then looked for in all of it.

**Fix.** In a template, both are quoted as a chat's messages are. With no template, they are tokenized with the search for control tokens off. Texts to embed are still searched, as in llama-server, since some clients end one with a control token on purpose.

**Considered and rejected.** Tokenizing the template's parts and the texts apart. BPE joins a space to the word after it, so every ordinary score would have changed.

**Cost.** The scores of texts that spell a control token change.

**Test.** `TestARankedTextCannotSpellAControlToken`.
