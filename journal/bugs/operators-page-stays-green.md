# The operator's page stayed green beside a frozen host, and with every slice at risk

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** It was green for all 97 s of a freeze.

**Cause.** Its requests had no time limit, and its badge counted only problems.

**Fix.** A request is given up after 20 s, and slices at risk colour the badge.

**Test.** `TestTheTrackersPageIsGreenOnlyWhileCopiesAreSafeAndTheTrackerAnswers`. Two tests took a green badge with no donor for their starting point, and now expect the count of slices at risk.
