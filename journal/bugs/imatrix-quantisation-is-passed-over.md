# `hf:OWNER/REPO` chose the F16 file if the Q4_K_M's name ended in `-imatrix`

**Fixed.**

**Found by** an outside test of `publish` against mock hubs.

**How it showed.** A repository had `tiny-Q4_K_M-imatrix.gguf` and `tiny-F16.gguf`, and the second was signed.

**Cause.** Every name with that ending was taken for an importance matrix, so only one model seemed to be there.

**Fix.** After a quantisation of under eight bits, that ending says how the model was made. A matrix is computed from a finer model, so `M-Q8_0-imatrix.gguf` is still taken for one; such a model can be named in full.

**Cost.** None.

**Test.** `TestAModelThatWasQuantisedWithAnImportanceMatrixIsAModel`.
