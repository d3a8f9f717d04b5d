# A request with very many pictures kept a core busy long after its client had left

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** 150,000 pictures in an earlier message took a core for minutes.

**Cause.** The message was copied once for each picture, and only the newest message's pictures were limited. Pairing results with calls, and comparing tools' names, also took a time that grew with the square of their number.

**Fix.** A request may have 1,024 pictures. New ones are decoded one at a time in the whole process, and not after the client has left. Results and tools are looked up in maps.

**Cost.** A request's pictures wait for another's to be decoded.

**Test.** `TestASmallRequestCannotGrowPastTheLimits`.
