# On another computer, a drive with a saved API key could not chat

**Fixed.**

**Found by** an outside test of [an earlier fix](api-key-is-readable-on-a-drive-without-permissions.md), before any release had it.

**How it showed.** `run --offline`, `list` and `config` failed with "the saved api-key cannot be read".

**Cause.** The key was among the first computer's settings. Every command reads all saved settings, to notice changes, and failed for one that it never uses.

**Fix.** Only a command that has the flag itself fails. `serve` still refuses to start, and never serves without the key.

**Cost.** `config` shows the key as not set there.

**Test.** `TestOnlyServingNeedsAnAPIKeyThatIsOutOfReach`.
