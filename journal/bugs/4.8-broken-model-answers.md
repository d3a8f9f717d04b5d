# The swarm answered with a model that llama.cpp's own loader refuses

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** A file that lacked a norm, or had a matrix with its dimensions exchanged, was published and gave replies, where `run --file` refused it.

**Cause.** The engine builds a model from its metadata, and that loader checks no shapes. It also took a model with a block for multi-token prediction for one whose other tensors are all optional.

**Fix.** The ordinary loader first judges the header, in a file with holes in place of the weights. `publish` runs both loaders on the header before it hashes anything. A chatter that cannot make such a file skips the check, and so does a publisher that has no llama.cpp.

**Cost.** Each load reads the vocabulary twice, and `publish` starts llama.cpp once more.

**Test.** `TestWhatTheOrdinaryLoaderRefusesIsRefused`, `TestPublishRefusesAModelThatCannotBeLoaded`.
