# The tags around an answer of Hunyuan or ERNIE came as content

**Fixed.**

**Found by** an outside test of the clients. Its templates, and the test's, are written in those families' manner, and are not the real ones.

**How it showed.** The content was `<answer>\nParis.\n</answer>`, or the same in `<response>`.

**Cause.** The parser knew no such tags, and took only those that name reasoning or tools for unknown markup.

**Fix.** If a template has either pair, the opening tag is markup where it begins the content [after reasoning](asked-for-response-tags-are-removed.md). The closing one then is too, where it ends the reply or comes before a call. To fail those replies would have stopped every chat with such a model.

**Test.** `TestTheTagsAroundAnAnswerAreMarkup`
