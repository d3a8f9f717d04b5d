# A server that resolved its own name to 127.0.1.1 announced its seed at a loopback address

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** All of the seed's traffic to peers behind NAT went through the tracker's relay. With `--no-relay`, chats failed, even with `--advertise`.

**Cause.** The tracker handed on the address at which it saw the seed, and peers dialled only that.

**Fix.** A dial of a seed also tries the address that the catalogue or the invite gives for it. A seed that a tracker sees at a private address announces its advertised one, if that is public.

**Test.** `TestASeedIsDialledAtItsSignedAddressToo`.
