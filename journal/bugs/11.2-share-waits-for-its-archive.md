# On a busy machine `share` printed no link for minutes

**Fixed.**

**Found by** the project's own tests.

**How it showed.** Two tests gave up after four minutes at a very high load.

**Cause.** Before starting its nodes, `share` compressed the program and the engine for its page to offer. That run cannot be repeated, so this is the likely cause and not a proved one.

**Fix.** After five seconds the packing goes on in the background. Meanwhile the page says that the download is being prepared, and reloads itself. A first fix had the page wait, which outlasted its server's time for an answer.

**Test.** `TestShareDoesNotWaitForItsDownloadToBePacked`.
