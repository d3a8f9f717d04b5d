# Two tokens under a schema crashed llama.cpp, and ended everybody's chats with that model

**Fixed.**

**Found by** an outside test of clients and templates.

**How it showed.** In a JSON string, `logit_bias` led to the byte E0, and then to a token of the bytes 80 80. The process ended with an uncaught exception.

**Cause.** Those bytes are an overlong U+0000. llama.cpp's grammar allows the second token when it is asked, and throws when it is given it.

**Fix.** A constraint keeps the reply's unfinished character, and rules out every token that would make the reply invalid UTF-8.

**Cost.** One more pass over the vocabulary at a model's first grammar.

**Test.** `TestBytesThatAreNoCharacterNeverReachAGrammar`.
