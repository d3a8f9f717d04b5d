# A short chat in a settled swarm is slower than it was, and misses four bars on attacks

**Open.**

**Found by** `make hostile`, at e03f063b.

**Class.** A cost of time. A regression from ed313c81.

**Promise.** [The bars on attacks](../hostile-bars.md): these may slow a chat 1.5 times.

**How it shows.** In the settled scene, `leave frames unfinished`, `hold idle connections`, `pose as holders` and `say hello and leave` slowed a chat 1.68 to 1.88 times. It was the fourth prompt each time, whose usual time was 1.0 s.
Their chats took 1.1 to 1.9 s. We ran the first three on ed313c81, where they took 1.0 to 1.2 s, and passed. Each version ran once. The launch scene met every bar, and no reply was wrong.

**Cause.** Partly [a lone reply's guesses over its whole horizon](../a-miss-and-its-guesses.md#what-it-costs). A trial without them met those three bars in one run, and a chat fetched 455 kB, as on ed313c81.
But its chats still took 1.0 to 1.6 s. The rest is not traced.

**Suggested fix.** Use the horizon only once a reply has outlasted a typical one, or delete it from `guesses.worth`. Then time long replies and Granite again, since they gain by it.

**Test.** `make hostile`, which fails.
