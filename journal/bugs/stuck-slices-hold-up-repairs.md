# A model that did not fit kept repairs out of the room that was reserved for them

**Fixed.**

**Found by** drawing small swarms with uneven disks and slices, and asking at rest whether `status` told the truth. A storm had seen stuck slices called queued.

**How it showed.** In 170 of 1,000 drawn swarms that trusted nobody, slices of the first model stayed "queued" for ever after a death, although a donor had room for them. So they did in 36 of 1,000 that trusted everyone.

**Cause.** While a needier slice lacked room, every donor that could count for it was kept for it, even if the slice could never fit there. A new model may not use the reserve, so one that was stuck at one copy barred all repairs from it.
The reserve's own test missed that, since its new model was stuck at two. There a second fault showed: the search of one priority gives up after 32 misses, so thousands of stuck new slices hid a few repairs.

**Fix.** A donor is kept for a needier slice only if that fits there, or while evictions are making room. Repairs have a search of their own, before the new slices of the same priority.

**Cost.** Small slices may use room in which a larger and needier one would have fitted, had its owner later added a little.

**Test.** `TestANewModelThatIsFarFromFittingKeepsNoRepairOutOfTheReserve`, `TestRepairsAreNotHiddenAmongNewSlicesThatFitNowhere` and `TestDrawnSwarmsComeToRestAndStatusSaysWhy`.
