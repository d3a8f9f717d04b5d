# A first `count_tokens` gave no sign of life while it waited for weights

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Not a byte came in 115 s.

**Cause.** Only chats and pulls padded their answers.

**Fix.** `Conn.Tokenize` pads as they do, for `/tokenize` too.

**Cost.** As for a chat, an error after 90 s can no longer set the status.

**Test.** `TestCountingTokensGivesSignsOfLife`, and the script `counting-tokens-waits-in-silence`.
