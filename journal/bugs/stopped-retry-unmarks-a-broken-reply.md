# After Retry and Stop, the page showed a broken reply with no mark, and dropped the new words

**Fixed.**

**Found by** an outside test of the web pages, in Chromium.

**How it showed.** A reply broke off. The user pressed Retry and then Stop, and saw the old fragment with neither its error nor "stopped".

**Cause.** The page kept the earlier reply until a Retry had brought a whole one, but showed only the latest try's error.

**Fix.** A reply that is shown keeps its own error. A Retry that has brought some words takes the place of a reply that had failed.

**Cost.** None.

**Test.** `TestARetryThatIsStoppedLeavesNoBrokenReplyUnmarked`
