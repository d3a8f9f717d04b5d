# Behind a router with a shallow buffer, a housemate's upload gets less of the link than it should

**Inherent.**

**Found by** the measurements of `make household`.

**How it showed.** In its first 20 s the housemate got 13 to 14 Mbit/s of 20, where the aim is 16. From the tenth second on it has over 17.

**Cause.** The governor yields to delay, and a shallow buffer shows little delay before it drops packets. The first lost packet ends the quick start of the housemate's TCP, which then gains only 1.4 Mbit/s a second.

**What was tried.** In virtual time the housemate gets 13.5 Mbit/s. If the node starts at 1 Mbit/s and grows slowly, it gets 13.4. If the node falls to its floor for good as soon as it sees the buffer overflow, it gets 14.0.
The aim was met only by a node that never left its floor. So no quicker reaction can meet it. [The journal](../what-real-links-still-lost.md#a-housemates-upload-behind-a-shallow-buffer) has the earlier attempts.

**Meanwhile.** Set `kestrel config max-upload`.

**Test.** `TestAHousemateWhoBeginsWithTheNodeGetsTheLinkAtOnce` shows it in virtual time, and `make household` with real packets.
