# Any other user of the machine could delete a model, with no key

**Fixed.**

**Found by** a review of the APIs.

**How it showed.** A request to `/api/delete` from another account removed the weights.

**Cause.** Whatever came from loopback was taken to come from the owner.

**Fix.** Without a key, a request that removes or pulls a model, or changes a limit, must come from a socket of the user who runs Kestrel. The check for macOS and Windows has been compiled, but not run.

**Cost.** Where Kestrel runs as a user of its own, as the packaged unit does, the page needs `--api-key` to change a limit.

**Test.** `TestOnlyTheOwnerDeletesWeightsWithoutAKey`
