# Four seconds of packet loss cut a chatter off from donors for half an hour

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** With no relay, that chat and the next failed. A new process on the same machine worked.

**Cause.** One failed punch was put down to the NATs, and remembered for 30 minutes, even by a chat's last resort.

**Fix.** A failure is remembered for 30 s, and four times as long after each further one, up to 30 minutes. A last resort that gets no circuit tries every way afresh.

**Cost.** Two NATs that can never be punched are tried three more times.

**Test.** `TestALastResortTriesAFailedPunchAfresh` and `TestOneFailedPunchIsSoonForgotten`.
