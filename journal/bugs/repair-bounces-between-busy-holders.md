# Under chats, a repair's last slice bounced between two holders, and took half as long again as the bound

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** Two holders at 2 Mbit/s served twelve chats. A repair of four slices of 250 kB took 28 to 32 s in four runs of eight, against a bound of 20 s.

**Cause.** A trace of the holders' queues showed it. The account that gives repairs their quarter of an uplink began each spell of use four chunks in debt, which is 4 s on such a link.
The new donor moved its last ask to the other holder after 2 to 3 s of silence. The account there had been idle, so it began in debt again, and so on, four times in each slow run.

**Fix.** The repairs' account owes only for what it has been sent, however long it has been idle. The starting debt keeps a requester from gaining turns under new names, but all repairs share one account, so they never needed it.
The same repair took 11 to 18 s in twelve runs.

**Cost.** The first batch of a repair now goes before a waiting chat, and not after four of its chunks. Repairs still get no more than their quarter.

**Elsewhere.** Extra copies also share one account and start in debt. They have no bound, so that stays.

**Test.** `TestARepairThatComesAndGoesGetsItsShareAndNoMore`.
