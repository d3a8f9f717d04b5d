# `share` and `seed --advertise` signed a new address, and then refused to run

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Each exited 1, because its folder was in use or of a newer format, but the catalogue had changed.

**Cause.** They signed before the node had been opened.

**Fix.** A seed signs once it has its folder and its sockets. `share` first checks both nodes' folders and ports.

**Test.** `TestARefusedStartSignsNothing`.
