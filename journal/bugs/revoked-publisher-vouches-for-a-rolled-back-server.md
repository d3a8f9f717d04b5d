# A revoked publisher's own donors vouched for a rolled-back server

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** It signed her `withdraw m`, which the join kept.

**Cause.** Any two donors were witnesses.

**Fix.** Publishers' donors alone are not enough, and where donors are enrolled, only those count. With a public invite and nobody enrolled she can still make strangers, and a join still keeps her withdrawal.

**Cost.** After a start, publishers wait for enrolled donors.

**Test.** `TestWhichDonorsBearAFolderOut`, and the script `revoked-publisher-vouches-for-a-rolled-back-server`.
