# Behind a router with a shallow buffer, a housemate's upload gets less of the link than it should

**Open.**

**Found by** the measurements of `make household`.

**How it showed.** The housemate got 13 Mbit/s of 20, where the aim is 16.

**Cause.** The governor yields to delay, and a shallow buffer shows little delay before it drops packets.

**Fix.** None yet. [The journal](../cheap-guest.md) has what was tried.

**Meanwhile.** Set `kestrel config max-upload`.

**Test.** `make household` measures it. No test asserts a speed.
