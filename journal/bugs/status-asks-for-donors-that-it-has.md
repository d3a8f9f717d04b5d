# After a tracker's key was replaced, `status` asked for three more donors while three were proving themselves

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Three donors that held everything counted as new for 630 s. `status` showed no copies, and said how much disk was lacking.

**Cause.** A donor's voucher is good only while the tracker that signed it is listed, which must be so, since a thief of that key can forge vouchers. A donor that has every slice can be given no trial, so it needs ten minutes of audits, as D11 says. `status` did not say that it left such donors out.

**Fix.** `status` says that new donors' copies and disks are left out and may be enough, and how long that can last. `rotate-key --stolen-folder` and the guide tell of the wait, which stays.

**Test.** `TestStatusSaysThatNewDonorsMayCoverWhatIsLacking`.
