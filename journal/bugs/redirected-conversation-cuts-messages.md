# With its output redirected, a conversation cut long lines and split messages of several lines

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** In `kestrel run MODEL | tee log`, a line was cut to 4,095 bytes, and each line between quotes became a turn.

**Cause.** Without a terminal on standard output, plain lines were read as the system edits them.

**Fix.** The editor draws on standard error if that is a terminal. Where it cannot draw at all, quotes are honoured, and a line that reaches the system's limit is refused.

**Test.** `TestPlainLinesHonourQuotesAndAreNeverCut` and `TestAConversationWhoseOutputIsRedirected`
