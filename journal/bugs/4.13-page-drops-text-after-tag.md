# Once a reply had named a tag such as `<code>`, the page hid later text

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Everything after `a<b` in that paragraph was missing.

**Cause.** The Markdown library took four tags to open raw HTML, and the sanitiser then removed what looked like a tag.

**Fix.** HTML and link definitions are never recognised, so they are shown as written.

**Cost.** Links in the style `[text][1]` are shown as text.

**Test.** `TestTextAfterTheNameOfATagIsShown`
