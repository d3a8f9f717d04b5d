# A closing tag within an enclosed answer was taken for the answer's end

**Fixed.**

**Found by** an outside test of [the fix for tags that were asked for](asked-for-response-tags-are-removed.md), which had caused it.

**How it showed.** In an answer within `<response>`, a document whose root was `<response status="ok">` lost its closing tag, and the real one came as content.

**Cause.** Only inner tags with no attribute were counted.

**Fix.** Those with attributes count too, and a tag that more text follows in a block of code ends nothing.

**Test.** `TestTheTagsAroundAnAnswerAreMarkup`
