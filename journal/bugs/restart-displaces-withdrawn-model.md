# While a donor with free room is restarting or on probation, a new model can displace a withdrawn one

**Open.**

**Found by** an outside test of [the fix for free room](withdrawn-model-displaced-beside-free-room.md).

**How it showed.** One such donor was restarted while a new model was being placed, and 2 of the withdrawn model's 90 slices lost every copy. That was seen once, and a test of the planner shows the cause.

**Cause.** A copy waits only for the free room of donors that count at that moment.

**Fix.** None has been tried yet. The tracker could wait a while for donors that are reading their disks, are on probation, or have just gone.

**Meanwhile.** Keep an old version's file until you are sure that you do not want it, and publish only when `status` counts the donors that you have added.

**Test.** `TestANewModelWaitsForADonorWithFreeRoomThatIsRestarting`, which is expected to fail.
