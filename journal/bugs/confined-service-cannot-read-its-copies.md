# A service that was installed again could not read its copies on a linked drive

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A service that ran as root had filled a drive to which a user's `donor/slices` was linked. `service install` succeeded, but the swarm then counted none of that donor's copies, and a chat failed with `no reachable holder`.

**Cause.** [The service now runs as the data folder's owner](roots-service-reads-every-file.md), who could not read root's files. A donor starts without the files that it may not read.

**Fix.** Once the earlier service has stopped, the command gives the owner the files in the donor's and the chatter's own folders. If the owner still cannot read some slice, it says where, and puts the earlier service back. It gives away nothing behind a link.

**Cost.** Such a machine needs a `chown -R`, or `--as-root`.

**Test.** `TestNoServiceIsGivenToAUserWhoCannotReadItsWeights`.
