# The unit of `service install` could lose its network before the hand-over, and confined root wrongly

**Fixed.**

**Found by** reading the code.

**How it showed.** It was not ordered after the network. Root's service could not listen below port 1024, or write through a `donor` folder that links to another drive. A `--config` in `/etc` made all of `/etc` writable, and `{{` in a folder's name broke the unit.

**Cause.** The unit named only the data folder and the folder of the settings, and was passed through a template without quoting.

**Fix.** Each is put right. The folder of `--config` is writable only if it holds nothing but settings.

**Cost.** With `--config` in a shared folder, the page can apply a limit but cannot save it, and says so. `kestrel config` can.

**Test.** `TestRootsUnitAllowsWhatTheServiceNeedsAndNoMore`, which reads the unit. No real systemd has run it.
