# A second tracker on a crawling link held up a ban for over a minute

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** Beside a sound first tracker, `ban` had reached nobody after 60 s.

**Cause.** A command waited for the whole catalogue of every tracker that it had dialled.

**Fix.** Once a tracker that has heard from the swarm has answered, the others get three seconds. The ban arrived after 4 s. Sending the folder's stamp was not built, so a lone slow tracker is still waited for.

**Cost.** A fork that only the slow tracker knows is noticed later.

**Test.** `TestASlowTrackerIsNotAwaitedBesideOneThatHasHeardTheSwarm`, and the script `slow-tracker-holds-up-every-ban`.
