# Some embedders read only the last part of a long text

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** Two texts of 700 tokens that differed in their first 400 got exactly the same vector, with status 200. The model was a `gemma-embedding`, `llama-embed` or `eurobert` that pools its last token, and its file lacked `attention.causal`.

**Cause.** A missing key was taken to mean that the model reads from left to right, so the text went in batches of 512. llama.cpp computes these architectures with no memory of an earlier batch, whatever the file states.

**Fix.** `isCausal` knows those architectures, so they get the whole text in one batch. With no `pooling_type` they are refused as encoders, where they used to be published as models that chat. For an architecture that is not on the list, a text of several batches is refused if the context turns out to have no memory.

**Considered and rejected.** Asking only whether the context has a memory. The plan, and the GPU's buffers, are sized before a context exists, and `publish` makes none.

**Cost.** None.

**Test.** `TestAnEncoderReadsAllOfALongTextWhateverItsFileStates`.
