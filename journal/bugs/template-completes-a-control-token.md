# A template could turn a message's text into a control token, and a break could reach the model

**Fixed.**

**Found by** a reading of the code, and then by a property test of the tokens that llama.cpp makes. The earlier test looked only at the prompt's text, and gave every message the same words.

**How it showed.** With the real templates of gpt-oss, DeepSeek V3 and V3.1 and a BPE vocabulary, the bytes of U+FDD1 reached the model, before a name such as `|start|`.
With made-up templates, a message became a control token if the template changed its case, put it directly after another message, or put it between `<` and `>`. None of the 13 real templates in the test forged a token.

**Cause.** Each text was broken only where it spelled a token by itself, exactly. And a break was taken out by looking for its tokens, but BPE joins a space to its first byte.

**Fix.** Break generously before rendering, and exactly afterwards. A text gets a break wherever it spells a token in any case, or begins or ends with a part of one. The finished prompt keeps only the breaks that lie within a special token, so `x <` has the tokens that Python's prompt would have.
A BPE prompt is cut at each break, and its parts are tokenized separately. SentencePiece would put a space before each part, and never joins a break's bytes to anything, so it keeps the old way.

**Not chosen.** The interpreter could report each change of case, as it does deletions. But it cannot tell a user's `[inst]` from the template's own `'[inst]' | upper`.
Breaking every text that is part of a token fails too: `object` is part of Qwen's `<|object_ref_start|>`, and templates compare a schema's type with that word. So plain words stay whole, unless brackets alone complete them. That at first left out the slash, and Nemotron 3 writes a key as `</KEY>`.

**Cost.** One more pass over the prompt. A template that sets out to make tokens from a message, as by replacing `<image>`, still can. So could [one that puts a client's plain word between `<|` and `|>`](word-between-bars-becomes-a-token.md).

**Test.** `TestNoTextOfARequestAddsAControlTokenOrLeavesAMark`, of whose 19 families eight failed before, and `TestTextThatFormsNoTokenIsNotBroken`.
