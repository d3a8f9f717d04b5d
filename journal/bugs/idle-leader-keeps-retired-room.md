# Behind a first tracker that ordered nothing, or named a wrong catalogue, a replaced version's room was never used

**Fixed.**

**Found by** a review.

**How it showed.** A test of the planner showed slices that stayed at two copies beside a donor whose room held a retired model.

**Cause.** [Only the leader's orders could displace one](cut-off-tracker-displaces-withdrawn-model.md). And a donor offered that room only while its leader named the same catalogue.

**Fix.** Now that [a retired model keeps its last copies whatever is ordered](lying-tracker-displaces-withdrawn-model.md), a second tracker may use the room by the same rules as a leader. The donor obeys only if the holders that its leader names cannot prove three copies. Any tracker that has caught up can confirm the catalogue for this purpose. A deletion with no witness still needs the leader's.

**Cost.** While some slice really lacks a copy, any listed tracker can cost a retired model its spare copies.

**Test.** `TestARestartedTrackerThatIsNotFollowedOrdersRepairs` and `TestASecondTrackerCanUseARetiredModelsRoomThoughTheLeaderNamesAWrongVersion`. `TestASecondTrackerLeavesARetiredModelAloneWhileABusyDonorHasRoom` guards the other side.
