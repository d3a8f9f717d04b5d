# Unenrolled donors that are forced together overlook each other, and slices that would have fitted are lost

**Fixed.**

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, four donors each had all 201 slices, and one was enrolled. The other three were forced at one moment to keep a third, and the enrolled one 6 s later, while they were still asking.
24 slices ended on no disk, and 77 kept two or three copies. With all four enrolled, none was lost.

**Cause,** from reading. `survey.askUnenrolled` (internal/peer/donor/survey.go) looks for unenrolled holders only of slices that no enrolled donor keeps at the time of the survey.
`forcing.settle` then asks only those in `answered`. So the three never ask each other, even once they hear that the enrolled donor is undecided.

**Fix.** The survey now asks the unenrolled holders of every slice (`TestAForcedCapAsksAnUnenrolledDonorBesideAnEnrolledOne`). A first try still lost 27 to 35 slices, since the wider lookup also named the dead seed, which was taken for such a holder.

**Cost.** One more lookup of every slice in each survey.

**Test.** The script of this name.
