# With a short `--patience`, a chat downloaded at twice its `max-download`

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With a cap of 2 Mbit/s and a patience of 3 s, 9 MB came at 4 Mbit/s.

**Cause.** Any debt to the cap that would take over a third of the patience to pay was written off, so that the chat would not fail.

**Fix.** A debt is written off only when the cap is lowered. Waiting for the cap does not count against the patience.

**Test.** `TestNoDebtIsWrittenOffWhileTheCapStaysTheSame`.
