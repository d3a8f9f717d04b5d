# After three lost announcements, a pull over the LAN used up the monthly cap

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** A pull of 128 MB failed at a cap of 50 MB, although no byte left the LAN.

**Cause.** A newcomer asks the link three times who is there. Otherwise it hears of a member only by a notice, up to 30 s later.

**Fix.** A connection with an unknown member at an address on the link has that address asked directly, six times. Once it answers, the connection is made again as a free one. That needs no multicast.

**What was tried.** At first only connections over TCP asked, since only those can be free. The script still failed, because the first connection was over QUIC.

**Cost.** The first second or so is still billed. A direct query reaches only one of a machine's processes.

**Test.** `TestAnAddressOnTheLinkIsAskedDirectly`
