# Behind a tracker that ordered nothing, a repair that fitted was never finished

**Fixed.**

**Found by** an outside test of placement.

**How it showed.** Nobody was enrolled, the first tracker gave no orders, and two of seven donors died. A minute later, 12 to 19 of 258 slices had two copies, beside 1.1 MB of free room on donors that held them already.

**Cause.** Only the tracker that donors follow [booked room](../room-without-trust.md). One that stepped in filled the small donors with slices that had another place.

**Fix.** It books room by the same rule, among the donors that it may give orders to. While it does, it takes equally scarce slices in random order, as the leader does.

**What failed.** Booking alone. A round gives up after 32 slices that find no donor, and the order was fixed. With the first 32 booked on a slow donor, an idle one got none of its own 100.

**Cost.** Where nobody is trusted, such a tracker goes over the slices once more at each look. A copy may wait for its booked donor, as under the leader. Two trackers that both give orders still do not see each other's bookings.

**Test.** `TestATrackerThatIsNotFollowedFinishesARepairThatFits`, in which 50 of 50 swarms were left short. `TestNeglectedRepairsThatAreBookedOnASlowDonorHoldUpNoOthers` and `TestRoomThatAnIdleStrangerClaimsHoldsUpNoNeglectedRepair` guard the other side.
