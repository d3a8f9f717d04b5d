# A successor with two of five enrolled donors served a withdrawn model as confirmed

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The takeover went ahead on one answer.

**Cause.** Any one answer was enough, and the successor's own stale donor then made its tracker sure.

**Fix.** Where donors are enrolled, most must answer, or a tracker that is sure. After `--force`, the new tracker confirms nothing until most have connected.

**Cost.** A swarm whose enrolled donors are mostly gone, or behind NAT, needs `--force`. With nobody enrolled, no count means anything.

**Test.** `TestATakeoverNeedsMostEnrolledDonors`, and the script `stale-successor-confirms-a-withdrawn-model`.
