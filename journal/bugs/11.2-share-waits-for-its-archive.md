# On a busy machine `share` printed no link for minutes

**Fixed.**

**Found by** the project's own tests.

**How it showed.** Two tests gave up after four minutes at a very high load.

**Cause.** Before starting its nodes, `share` compressed the program and the engine for its page to offer. That run cannot be repeated, so this is the likely cause and not a proved one.

**Fix.** The archive is packed in the background, and only a visitor to the page waits for it.

**Test.** `TestShareDoesNotWaitForItsDownloadToBePacked`.
