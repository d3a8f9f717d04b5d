# `catch-up` let in a donor that had just been revoked

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** After the backup, a donor was revoked, and returned with a new invite. The operator revoked it in the restored folder, and `catch-up` let it in by that invite.

**Cause.** Each side counts its own generations, so the two revocations had the same one.

**Fix.** A join revokes a donor again if the folder has revoked it since the fork, and an invite of the other side would let it in. `catch-up` says so. A first attempt only compared the catalogues, and failed, since the same change to the same backup gives the same catalogue on both sides. So a restored folder also notes the donor among its precautions.

**Cost.** An operator who meant only to repeat the lost change must give the donor another invite. A snapshot of the disk notes no precautions, so there a revocation that repeats the swarm's catalogue exactly is still taken for the earlier one.

**Test.** `TestADonorThatBothSidesHaveRevokedDoesNotReturnByTheSwarmsInvite`, and the script `catch-up-undoes-a-second-revocation`.
