# Four networks that named false sponsors could keep some of their names outside the throttle

**Fixed.**

**Found by** a review.

**How it showed.** It was reasoned, and a test of the scheduler then showed it. Three sponsors that were each busier than any of the four networks took three of the five places among the busiest. Names in two of the networks then went ahead of every chat.

**Cause.** Networks and sponsors were ranked in one list, and sponsors cost nothing to make up.

**Fix.** The networks that claim too much are also ranked by themselves. If the five busiest have two thirds of the uplink, they give way, whatever sponsors they name. Six networks can still escape, which is beyond what the defences are sized for.

**Test.** `TestFalseSponsorsDoNotHideFourNetworksFromTheThrottle`. The attack has not been run on real nodes.
