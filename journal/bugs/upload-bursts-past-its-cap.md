# Uploads to many networks left in bursts, far above `max-upload`

**Fixed.**

**Found by** [outside storms](../leads/storms-after-the-fixes.md), in which a donor was up to 59% over a cap of 1 Mbit/s for 20 s.

**How it showed.** In virtual time, twelve networks each asked for three chunks under that cap. Nothing left for 18 s, and then 2.4 MB left at once. On the real programs it showed only when the batches happened to begin together.

**Cause.** The networks took turns at the limiter, a twentieth of a second each, but a batch was written only once all of it had been allowed. So all of the waits ended together.

**Fix.** A batch is written in pieces of about a twentieth of a second of the cap, each as soon as it is allowed. A piece has over 4 KiB, so that it cannot pass the governor as a control message, and headers stay a few percent under a tiny cap.
Giving each network a whole batch in its turn would also have worked, but whoever asks for the largest batches would then get most of the cap.

**Cost.** More writes under a low cap. Connections from one network now share its turns piece by piece, and not batch by batch. Bytes that a connection has taken while its path was cut still leave when the path returns.

**Test.** `TestUploadsToManyNetworksKeepToTheCapInEverySecond`
