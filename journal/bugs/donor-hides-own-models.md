# Under `donate`, the APIs hid a withdrawn model that the owner had pulled

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** `/v1/models` was empty until somebody had chatted.

**Cause.** The donor answered for a chatter that had not started, and knows only its own store.

**Fix.** A listing starts the chatter if that has used a version that the donor does not list.

**Test.** `TestADonorsAPIListsAWithdrawnModelThatItsOwnerHas`
