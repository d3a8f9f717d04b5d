# With templates like OLMo 3's, a plain chat's system message got `<functions>null</functions>`

**Fixed.**

**Found by** an outside test of answers.

**How it showed.** The prompt was 27 bytes longer than Python's.

**Cause.** We left `tools` undefined, where the transformers library passes None. An undefined value "is not none".

**Fix.** `tools` and `documents` are None when a request has none.

**Cost.** None. No plain prompt of 168 real templates changed.

**Test.** `TestATemplateIsGivenNoneForAbsentToolsAndDocuments`, and the script `template-is-told-of-null-tools`.
