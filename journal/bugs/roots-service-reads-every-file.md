# The service that root installed was less confined than the packaged one

**Fixed.**

**Found by** a review of the fix for [the unconfined service](9.6-service-runs-unconfined.md).

**How it showed.** It was read from the unit. The node and llama.cpp ran as root, and could read every file on the machine. So a model that broke into llama.cpp could take the machine, where under the packaged unit it would get only the user `kestrel`.

**Cause.** The service ran as root because its data folder was root's.

**Fix.** Under systemd, the service runs as the owner of its data folder, with the packaged unit's restrictions. It sees no home folder, apart from its data, its program and llama.cpp, and its one privilege is to listen on a low port. Root's usual data folder is first given to a new user, `kestrel-service`. Any other folder of root's is refused, as is one with links, imports or a swarm's keys, since it may hold more than Kestrel may give away. Only `--as-root` still gives the earlier unit.

**Cost.** Such a service cannot import from a home folder, and root's requests to its page count as another user's, as under the package. A service that was installed earlier stays root's until it is installed again.

**Test.** `TestRootsServiceRunsAsAUserOfItsOwn`, `TestRootsServiceCannotReadOtherUsersFiles`. The unit was also run by hand under systemd 252. It donated, chatted on llama.cpp and exported, and could read neither a home folder nor `/etc/shadow`.
