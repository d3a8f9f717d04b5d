# A chat can fail when its only holder's uplink has just become very slow, behind a short queue

**Open.**

**Found by** an outside test of the fix for [very slow holders](very-slow-holders-deliver-nothing.md).

**How it shows.** A chatter has used a donor on a fast link, and that donor's uplink drops to 100 kbit/s, with a queue of 7 kB. The next turn fails after a minute with `no reachable holder`, although three chunks' worth of bytes have left the donor. It goes on if the donor is restarted after the drop.

**Cause.** It is only partly known. The donor still believes in its old rate, and so sends all that it is asked for at once. QUIC then repeats the lost packets in turn, and probably no chunk is whole until nearly all of them are through.
Most of the donor's packets are also small, which points to probes. They are made rare only while the connection's writer is at work, and it is blocked for all that time.

**What was tried.** With probes made rare for as long as packets are acknowledged, the donor sent a fifth as many packets, but two chats of three still failed. That change was not kept.
Bytes that wait behind a lost packet could extend a chat's patience, but a liar could then keep a chat waiting for longer.

**Meanwhile,** raise `--patience`, and keep the seed running.

**Test.** The script of the same name shows it.
