# A donor's saved `listen` moved the operator's tracker and seed to other ports

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After `kestrel config listen :4200`, the next `host` started without complaint, and no invite led to it.

**Cause.** One setting served every role.

**Fix.** In an operator's data folder, the tracker and the seed take only the IP address from the saved setting, and say so. `--listen`, the environment, `--config` and `--defaults` still choose their ports.

**Cost.** An operator who had saved the host's own port in `config.toml` must give it in one of those ways.

**Test.** `TestADonorsSavedPortDoesNotMoveTheHost`.
