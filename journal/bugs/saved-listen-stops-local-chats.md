# A model that was wholly on the disk did not run, because another program had the saved port

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** After `config listen :4200`, `run` and `list` failed with "cannot listen for peers" while another program had that port. So they did if the machine no longer had the saved address.

**Cause.** Any error from starting the chatter ended the command.

**Fix.** If a saved address cannot be used, a command that is no daemon says so, and takes another port on that address, or else loopback. It does not fall back to all addresses, since one may have been chosen to stay within a tunnel.
An address that is given as a flag or a variable is still an error, and so is any for `serve` and `donate`. `config` now refuses a port that cannot exist.

**Cost.** Such a chat cannot be reached at its forwarded port.

**Test.** `TestAChatDoesWithoutASavedAddressThatCannotBeUsed`, and the script `saved-listen-stops-local-chats`.
