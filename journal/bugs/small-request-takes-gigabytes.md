# One request of 1 MB made `serve` run out of memory

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A namespace of 5,000 tools with a description of 1 MB ended the process.

**Cause.** The namespace's name and description were copied into each tool, before any limit.

**Fix.** Their product is checked first, also in `tool_choice` and in a search's results, and 413 is sent beyond 16 MiB. A request may also have only 250,000 JSON objects, which are counted before it is decoded, since `{}` becomes a thousand bytes. Two tools whose names would be the same with their namespaces are refused.

**What was tried.** "Memory grows no faster than the request" is too weak a rule: a million unknown blocks grew linearly, to 1.7 GB. So the limits are fixed numbers.

**Cost.** One more pass over each request.

**Test.** `TestASmallRequestCannotGrowPastTheLimits`.
