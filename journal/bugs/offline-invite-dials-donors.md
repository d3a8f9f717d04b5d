# `kestrel invite` dialled donors although the machine was offline or paused

**Fixed.**

**Found by** an outside test that counted packets.

**How it showed.** The command sent six packets in either state.

**Cause.** It asks each donor that it remembers for its consent to be named, and looked at neither setting.

**Fix.** While traffic is stopped, a member's or an operator's invite names no other donors, and the command says so.

**Cost.** Such an invite works only while a tracker or the seed does.

**Test.** `TestAnInviteAsksNoDonorWhileTrafficIsStopped`.
