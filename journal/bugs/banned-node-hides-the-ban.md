# A banned node's `/healthz` and `leave` did not name the ban

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `/healthz` said that no tracker answers, and `leave` that no other copy could be found.

**Cause.** Neither looked at why the trackers refused the node.

**Fix.** Both now give the trackers' reason.

**Test.** `TestABannedNodeSaysSo` and `TestABannedDonorIsToldWhyItCannotLeave`.
