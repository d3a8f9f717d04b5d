# After a short outage, later private chats were fetched from a stranger on the LAN

**Fixed.**

**Found by** an outside test of the latest fixes.

**How it showed.** A web server was busy during one chat. A chat 40 s later was fetched from a housemate's donor, although the server worked again.

**Cause.** [Holders that had failed](private-chat-crawls-beside-its-only-holder.md) were passed over for two minutes, and a web server has no connection whose return would end that.

**Fix.** Each turn forgets those failures, and hangs up on the onlookers. Forgetting alone still let 0.3 MB come from that donor in one run of two, probably because the scheduler remembered the slices for which it had been named. With both, five runs of five sent nothing. Only the script covers the hanging up.

**Cost.** While an onlooker is the only live holder of a web model, each private turn waits a third of its patience. Naming that machine with `peer` avoids it.

**Test.** `TestAnOutageShowsNoLaterTurnToAnOnlooker`, and the script `short-outage-shows-later-private-chats-to-the-lan`.
