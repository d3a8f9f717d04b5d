# Throttled UDP failed a chat whose only holder was behind NAT

**Fixed.**

**Found by** a review of [the fix for holders that can be dialled](throttled-udp-fails-chat-though-tcp-works.md), and then shown on the real programs.

**How it showed.** A chatter's network passed UDP at 32 kbit/s. With the seed dead and one donor behind NAT, its chat failed with `no reachable holder`, although it took 5 s with UDP blocked. With two donors it worked.

**Cause.** The hole punch succeeded, so no relay was tried, and a link that delivers nothing was moved to TCP only if its peer answers dials.

**Fix.** A relay is the last resort of a chat, a pull or an export that is about to fail, if the whole node has had no chunk during its patience. One link over UDP that has been asked for a missing slice moves to a tracker's relay over TCP, and the fetch gets a fifth more patience, once.
So no fetch gives up a link before it would have failed anyway. The relayed link is closed if nothing has come in that time, and otherwise after ten minutes, so that the direct path is tried again. The chat now takes 63 s, in 6 runs of 6.

**What was tried.** In 67bfed28, a node that had had no chunk for 20 s moved one link to a relay over TCP, and that chat took 21 s. But a holder with a queue looks just the same.
An outside test had four chats wait at one slow donor. They gave up sound links, and failed if the tracker relayed more slowly than the donor sent. Crowds at busy holders are far more common than throttled UDP, and would overload the relay, so this was undone.
Moving early would need both links to be kept until one has proved better, and a node has only one for each peer.

**Cost.** Such a chat loses a minute, and again every ten minutes. A chat that does fail beside a mute holder behind NAT takes 74 s, and not 62. UDP that passes a chunk each minute is never left.

**Test.** `TestARelayIsTriedOnceAndOnlyIfTheWholeNodeHasHadNothing`, and the script `links/throttled-udp-fails-a-chat-behind-nat`.
