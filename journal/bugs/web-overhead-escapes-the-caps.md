# Handshakes with a web server, and answers that were not read, escaped `max-download` and `monthly-cap`

**Fixed.**

**Found by** an outside test of web servers.

**How it showed.** A server with no keep-alive gave 2.2 Mbit/s under a cap of 2. From one that ignores `Range`, 1.2 MB came and 60 kB were counted.

**Cause.** Only whole chunks were counted, with a fixed share for headers.

**Fix.** Every byte of each connection is counted, with what it still holds when it is closed, and so are chunks that fail half-way. Packets that are on their way at that moment cannot be seen.

**Test.** `TestHandshakesWithAWebServerCountAsTraffic`, `TestAnAnswerThatIsNotReadCountsAsOverhead`.
