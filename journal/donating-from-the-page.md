# Donating from the page

**Decision.** To start donating, `kestrel serve` closes its nodes and runs the code of `kestrel donate` in the same process, at the same HTTP address.
To stop, the donor is marked as leaving and finishes in the background, as it does after a `kestrel leave` that could not delete everything.

**The problem.** The page told a volunteer to run `kestrel donate`, which failed because `serve` had the data folder.

**Options.** Only the last was built, so there are no figures to compare.

- Start a donor beside the running chatter. No reply would be cut off. But a chatter takes its limits, its catalogue and its web client from the donor when it starts, and the donor has the port.
  The reverse order would be a second way to wire them.
- Have `donate` stop `serve` and take its place. That loses the address and the key of `serve`, and a service would start it again.
- Run `kestrel leave` for Stop. It stops the process, and its service, so the page and the chats would go with the donor.
- Restart the nodes in the process. There is one way to start a donor, and one way to delete its copies.

**What it costs.** It [waits for the replies in progress](bugs/starting-to-donate-ends-a-reply.md). The folder is unlocked for a moment, and if another command takes it then, the process exits.
A later `kestrel serve` does not donate, because a saved `disk` has never made it do so. The page and the command both say that.
