# A short chat in a settled swarm is slower than it was, and misses four bars on attacks

**Open.**

**Found by** `make hostile`, at e03f063b.

**Class.** A cost of time. A regression from ed313c81.

**Promise.** [The bars on attacks](../hostile-bars.md): these may slow a chat 1.5 times.

**How it shows.** In the settled scene, `leave frames unfinished`, `hold idle connections`, `pose as holders` and `say hello and leave` slowed a chat 1.68 to 1.88 times. It was the fourth prompt each time, whose usual time was 1.0 s.
Their chats took 1.1 to 1.9 s. We ran the first three on ed313c81, where they took 1.0 to 1.2 s, and passed. Each version ran once. The launch scene met every bar, and no reply was wrong.

**Cause.** Not traced. Under the attacks that passed narrowly a chat fetched 520 to 610 kB, and on ed313c81 about 470. So we suspect [a lone reply's guesses over its whole horizon](../a-miss-and-its-guesses.md#what-it-costs), and not the attacks.

**Test.** `make hostile`, which fails.
