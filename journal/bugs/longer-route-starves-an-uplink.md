# A route that grew by 20 ms held an uplink down for minutes

**Fixed.**

**Found by** a study of a reply's stops on kernel links.

**How it showed.** After 28 ms was added to every round trip, an uplink of 20 Mbit/s carried 0.7.

**Cause.** The governor accepted a new route only if it added over 30 ms, and took a smaller step for a queue.

**Fix.** It [accepts any steady step](../a-longer-route.md) once slowing down has had no effect for 6 s.

**Test.** `TestASlightlyLongerRouteIsNotTakenForAQueue`.
