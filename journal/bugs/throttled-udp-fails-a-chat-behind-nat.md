# Throttled UDP fails a chat whose only holder is behind NAT

**Open.**

**Found by** a review of [the fix for holders that can be dialled](throttled-udp-fails-chat-though-tcp-works.md), and then shown on the real programs.

**How it shows.** A chatter's network passes UDP at 32 kbit/s. With the seed dead and one donor behind NAT, its chat fails with `no reachable holder`, although it takes 5 s with UDP blocked. With two donors it worked.

**Cause.** The hole punch succeeds, so no relay is tried, and a link that delivers nothing is moved to TCP only if its peer answers dials.

**What was tried.** In 67bfed28, a node that had had no chunk for 20 s moved one link to a relay over TCP, and that chat took 21 s. But a holder with a queue looks just the same.
An outside test had four chats wait at one slow donor. They gave up sound links, and failed if the tracker relayed more slowly than the donor sent. Crowds at busy holders are far more common than throttled UDP, and would overload the relay, so this was undone.
A sound fix must keep both links until one has proved better, and a node now has only one for each peer.

**Meanwhile,** block Kestrel's UDP altogether on that machine.

**Test.** The script `links/throttled-udp-fails-a-chat-behind-nat`.
