# In a service that ran as root, every picture failed

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** With the unit's read-only `/tmp`, words were answered, and a picture got 503, `mkdir /tmp/kestrel-mtmd-…: read-only file system`.

**Cause.** The library for pictures is opened in a temporary folder of links, and root's unit had no such folder that it could write in. The GPU's check needs one too.

**Fix.** The unit has a `RuntimeDirectory`, and names it in `TMPDIR`.

**Considered and rejected.** `PrivateTmp`, which would hide the models that root has imported from `/tmp`.

**Cost.** A unit that is already installed needs `service install` again. A container with `--read-only` still needs `--tmpfs /tmp`.

**Test.** `TestRootsServiceHasATemporaryFolder`. systemd itself was not run.
