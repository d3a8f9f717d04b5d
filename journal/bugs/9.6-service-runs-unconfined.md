# `service install` as root ran the node with none of the packaged unit's confinement

**Fixed.**

**Found by** a review of security.

**How it showed.** It was read from the code.

**Cause.** The unit had only `NoNewPrivileges`.

**Fix.** Root's unit has the packaged one's restrictions, can write only in its data folder, and cannot open a disk's device. Since [a later fix](roots-service-reads-every-file.md), that unit is used only with `--as-root`. `systemd-analyze` accepts the unit, but no test runs it under a real systemd.

**Cost.** Such a service cannot write an export outside its data folder.

**Test.** `TestRootsServiceCanWriteOnlyInItsFolder` and `TestRootsServiceCannotOpenADisksDevice`.
