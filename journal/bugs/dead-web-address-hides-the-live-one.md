# One dead address of a web server failed every chat, although its other address worked

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** A server's name had two addresses, and the first was switched off. The second got no request.

**Cause.** Go's dialler divides its time among a name's addresses, but it had been given no limit, so it waited two minutes for the first.

**Fix.** Every dialler has 15 s. Staggered starts, as for trackers, would be quicker, but need a resolver and a race of our own where the library already has a way.

**Cost.** While the first of two addresses is dead, each new connection takes 7.5 s.

**Test.** `TestADialEndsBeforeItsRequestIsGivenUp`, and the script `links/dead-web-address-hides-the-live-one`, which has a real dead address.
