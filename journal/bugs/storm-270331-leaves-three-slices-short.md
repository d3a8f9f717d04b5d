# In one long storm with nobody enrolled, three slices stayed at two copies

**Fixed.** The storm's record was not kept, so its cause is inferred from a smaller swarm that ends in the same state. 82c33128 does that too.

**Found by** `make check SEED=270331`, on 58557134. Seed 270411 passed beside it.

**How it showed.** In the last trial the seed and four donors died. Of the 288 short slices of the lasting models, 287 got their third copy.
That one, and two of the model that keeps changing, were still at two after 95 s. Both trackers gave the cause as "no room", and asked for 24 kB of disk, while donors offered 3.0 MB.

**Wrong guesses.** We thought that the checker had counted on retired slices which the web server can prove, and that donors had failed to free them. But an earlier trial declares a theft, after which neither the donors nor the checker take that server for an anchor.
So the checker had found that every copy fitted in *empty* room.

| guess | what we found |
|---|---|
| donors still rested the web server for its earlier lies | [That can happen](withheld-room-outlasts-a-web-servers-lies.md), but no web server was asked in this trial. |
| a donor gave up among slices that nobody can prove | It does not: `TestASearchFindsEveryRetiredSliceThatCanBeProvedAmongThoseThatCannot` passed before any fix. |
| the checker was too hopeful | Its reckoning is an actual placement of every missing copy. The tracker did not look for one. |

**Cause.** The last empty room was stranded on donors that already held the needy slices. The trial before halves some caps, which leaves a few donors with most of that room. [Bookings](../room-without-trust.md) are there to prevent this, and had two gaps.

- They counted a retired model's room, which donors offer before they know that they may delete any. With much of it on offer, nothing was booked.
- A slice that was down to one copy could take any booked room. After several deaths there are many, and they go first.

**Fix.** Only empty room is booked. A slice with one copy keeps to the bookings too, if every repair then fits, and its own donor will come to it within about 40 s.
Spare copies had the same mistake: beside a retired model that filled half of each disk, they took all the empty room. They now leave enough of that for one more copy of everything.

| drawn swarms left short, although the repair fitted | one death, of 150 | four deaths, of 137 |
|---|--:|--:|
| before | 10 | 133 |
| only empty room is booked | 0 | 128 |
| and slices with one copy keep to the bookings | 0 | 0 |

On the real programs, seven donors kept a replaced version whose file was gone, two had most of the empty room, and two died with the seed. Of 258 slices, 15 stayed at two copies on 82c33128, and 8 on 5a54d35f. With the fix none did, in three runs.
Storm 270331 passed with the fix too, but that shows little. Its disks were fuller this time, so the checker found that the repair could not fit, and ran `discard` first.

**Cost.** A slice with one copy may queue at a busy donor, while a small one fetches a third copy that has no other place. Tight disks get fewer spare copies during a retired model's week.
With 1,000 donors and 10,000 new slices that did not quite fit in empty room, a round of planning took 170 ms against 60. With 400,000 it took about 300 ms, as before.

**Test.** `TestARepairThatFitsInEmptyRoomNeedsNoneOfARetiredModels` and `TestSpareCopiesLeaveEmptyRoomForARepairBesideARetiredModel`. `TestALastCopyDoesNotWaitLongForTheDonorsThatAreBookedForIt` guards the other side.
