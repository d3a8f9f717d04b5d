# Beside the packaged service, `kestrel pause` said that nothing was sent, and the uploads went on

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** `pause` succeeded, and a newcomer then pulled a whole model from that machine.

**Cause.** The command paused the user's own data folder, and knew nothing of the service's.

**Fix.** Without `--data`, `pause` and `resume` still change the user's folder. If the machine has a packaged service, they then fail, and print the command that reaches it. `config` says the same in a note.
That `/var/lib/kestrel` exists proves nothing, since the package makes it, and other users cannot look inside. So the links that systemd makes for an enabled or started service count too. A user who has joined a swarm of their own gets the same, since the service uploads all the same.

**Cost.** A script that pauses only a user's folder on such a machine must give `--data`.

**Test.** `TestAPauseThatMissesAPackagedServiceNamesTheCommandThatReachesIt`, and the script `pause-misses-the-packaged-service`. It has not been tried under a real systemd.
