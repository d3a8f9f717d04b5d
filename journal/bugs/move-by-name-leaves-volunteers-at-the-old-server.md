# If a server was moved by its host name alone and the old one stayed up, a new model could get no copies

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The name was pointed at a new server. Volunteers stayed with the old one, and got a replaced version as confirmed.

**Cause.** No node looked the name up again while its session lasted. The two servers have the same keys and the same listed addresses, so no catalogue can tell them apart.

**Fix.** A node looks its tracker's name up once a minute, and follows it. That left the old seed, which donors took for the new one, and a chatter in the old server's own data folder.
So `trackers --add` on the new machine now gives the seed a new key, and the old server [stops once it finds that at its own name](../moving-a-name.md).

**Cost.** Each node makes one lookup a minute for each tracker that has a name, and an operator's tracker dials its own name every 20 s.

**Test.** `TestAPeerFollowsItsTrackersNameToANewServer`, `TestAServerThatWasLeftBehindByAMoveOfItsNameStopsAnswering`, `TestAServerGoesOnUnlessItsNameLeadsToACatalogueThatRetiresItsSeed`.
