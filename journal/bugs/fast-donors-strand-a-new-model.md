# Where nobody was trusted, a model that fitted never got three copies, so its release waited for ever

**Fixed.**

**Found by** a test of staged releases in the planner alone, and a launch with 200 tiny donors.

**How it showed.** Of 2,145 drawn swarms in which a new model fitted, 35 were left short. Among 160 donors with room for one slice each, 23 of 50 slices stayed below three copies, while 24 had five.

**Cause.** Small, fast donors filled up with several copies of the same slices. The remaining room was on two slow donors, which cannot hold three copies. And a new donor's trial could be a spare copy that filled its disk.

**Fix.** [Room is booked](../room-without-trust.md) for a new model's copies, as for repairs. While a promised copy is missing, no trial is a spare copy of over half the donor's disk.

**Cost.** A donor with room for under two slices may stay on probation until a slice needs it.

**Test.** `TestWhereNobodyIsTrustedFastDonorsDoNotStrandTheRoomOfSlowOnes` and `TestTrialsDoNotFillTinyDisksWithSpareCopies`.
