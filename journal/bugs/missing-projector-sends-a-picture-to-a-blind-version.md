# With its projector out of reach, a picture went to a replaced version that cannot see

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** The host was down, and the projector's weights were not on the machine. A picture in a tool's result got status 200 from an older version that had no projector.

**Cause.** A new conversation tried any other version when weights were missing.

**Fix.** A request with a picture goes from a version that sees only to another that does.

**Cost.** Such a request fails during an outage.

**Test.** `TestOfflineAPictureGoesToTheKeptVersionThatCanSeeIt`, which has a newer blind version too.
