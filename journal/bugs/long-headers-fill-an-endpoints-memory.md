# Anybody who reached the HTTP endpoint could fill its memory with headers, without the API key

**Fixed.**

**Found by** a review of the limits on memory.

**How it showed.** A hundred connections with no key sent `serve` 89 MB of headers that never ended, and it grew by 1.9 GB. More connections would have taken more.

**Cause.** The endpoint kept Go's limit of 1 MB for a request's headers, which take twenty times that once they are parsed, and the key is checked only afterwards. Nothing bounded the number of such connections.
The public page already had both limits.

**Fix.** Headers may have 32 KiB. At most 512 connections are kept on which no request has passed the guard. A further one waits until the oldest is a second old, and then takes its place, so idle connections shut nobody out.
The same attack now costs 19 MB. Three thousand connections with the costliest headers that are allowed cost 631 MB at the peak, garbage included.

**Cost.** A browser that sends over 32 KiB of cookies is refused. During such an attack, only 512 new connections are accepted each second.

**Test.** `TestALongHeaderIsRefused` and `TestStrangersHoldFewConnectionsAndShutNobodyOut`.
