# Resuming a large saved conversation failed other requests

**Fixed.**

**Found by** an outside test with real clients.

**How it showed.** While a context of 300 MB was being loaded, a request that works alone got 503, `the model's chat template was stopped`. Sometimes the process was killed too.

**Cause.** A template's memory is watched as the growth of the whole heap, into which the file was being read.

**Fix.** No request [kills the process](../a-request-fails-alone.md) any more, and the watch leaves out what chats announce for their contexts.
Our first version left out only what was announced during the watch, and the script still showed the bug: a load can be announced just before a template begins, and allocate just after. So what is still pending at the start is left out too.

**Cost.** Beside a load, a template that runs away gets that much more memory. Templates that run at the same time still share one measure.

**Test.** `TestAContextThatIsBeingLoadedDoesNotCountAgainstATemplate`, and the script `saved-context-ends-other-chats`.
