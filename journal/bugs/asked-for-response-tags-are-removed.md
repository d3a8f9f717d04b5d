# `<response>` tags that the user had asked for were removed

**Fixed.**

**Found by** an outside test of [the fix for the tags around an answer](answer-tags-reach-content.md), which had caused it.

**How it showed.** Under Granite's template, an XML document lost its root. If text followed the closing tag, only the opening one was removed.

**Cause.** That template names the tags only for replies that have reasoning, but they counted as markup in any reply.

**Fix.** They are markup only straight after reasoning. The closing tag is also markup where it ends a line and closes no inner one.

**Test.** `TestTheTagsAroundAnAnswerAreMarkup`
