# A stranger could make a `share` upload six times what it sent

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** 10 MB of requests drew 60 MB of answers, which no limit covered.

**Cause.** A path with no final slash was redirected before the link was checked, and the redirect repeated the path twice, escaped.

**Fix.** The link is checked first. A stranger gets one short answer, and its connection is closed.

**Test.** `TestASharesPageServesNoStrangerAndNoBannedNetwork`.
