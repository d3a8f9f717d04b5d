# `service install` as root ran the node with none of the packaged unit's confinement

**Fixed.**

**Found by** a review of security.

**How it showed.** It was read from the code.

**Cause.** The unit had only `NoNewPrivileges`.

**Fix.** Root's unit has the packaged one's restrictions, and can write only in its data folder. It still runs as root, and keeps the one capability that lets it read other users' folders, where the program and imported models may be. The help says so. `systemd-analyze` accepts the unit, but no test runs it under a real systemd.

**Cost.** Such a service cannot write an export outside its data folder.

**Test.** `TestRootsServiceCanWriteOnlyInItsFolder`.
