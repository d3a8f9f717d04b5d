# Laguna M.1, and DeepSeek V4 with its block for multi-token prediction, could not be loaded by any chatter

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** `run --file` ran both and `publish` accepted them, but every chat failed with an error that blamed the file.

**Cause.** Those architectures choose their form by looking at the file's tensors, which the loader that builds a model from its metadata cannot see.

**Fix.** DeepSeek V4's unused blocks are taken out of the header, and Laguna's gates are given the width that they have in the file. Both then give the same logits as the whole file. Any other model that only the ordinary loader can load is refused by `publish`, which says so.

**Test.** `TestModelsWhoseFormIsToldByTheirTensorsGiveTheFilesReply`.
