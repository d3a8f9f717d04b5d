# A paused node went on repeating TCP data to a silent peer

**Fixed.**

**Found by** an outside storm.

**How it showed.** A donor with no UDP was paused while its host was cut off. About a kilobyte left it over 2 s later, against H3.

**Cause.** A pause closed TCP connections in the ordinary way, after which the system goes on sending whatever has not been acknowledged. It also missed accepted connections that were still in their handshake, and visitors of a swarm's public page.

**Fix.** Each of the swarm's TCP sockets is registered when it is made, and a pause resets them all. Other closes are unchanged, since a slow line needs the system to deliver their last bytes. So a socket that was closed before the pause is still the system's to finish.

**Cost.** A node that pauses twice in a minute, each time with a lane open, looks to that peer like a firewall that resets lanes. They then keep to QUIC for ten minutes.

**Test.** `TestAPauseResetsEveryTCPConnection`.
