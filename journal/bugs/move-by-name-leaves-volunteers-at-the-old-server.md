# If a server is moved by its host name alone and the old one stays up, a new model can get no copies

**Open.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The name was pointed at a new server. Volunteers stayed with the old one, and got a replaced version as confirmed.

**Cause.** No node looked the name up again while its session lasted. The two servers have the same keys and the same listed addresses, so no catalogue can tell them apart.

**Fix.** A node now looks its tracker's name up once a minute, and follows it. Volunteers then get the new version. But the old seed cannot tell this from a home connection's change of address, so it goes on, and donors take it for the new one. A chatter in the old server's own data folder stays there too, and can get a replaced version.

**Cost.** One lookup a minute for each tracker that has a name.

**Meanwhile.** Stop the old server when you point the name at the new one.

**Test.** `TestAPeerFollowsItsTrackersNameToANewServer` for what is fixed, and the script of this name, which is expected to fail, for the rest.
