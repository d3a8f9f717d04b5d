# `config disk` promised what a restart would not do, broke a stopped donor's service, and refused to go back to a default

**Fixed.**

**Found by** an outside test of services, and by reading the code.

**How it showed.** Beside `serve` it said that a restart would apply the size. Unsetting it left a unit that always failed. With `--defaults`, unsetting it was refused although that file had a size.

**Cause.** The command knew neither which service the folder has, nor the defaults.

**Fix.** It says that `serve` donates nothing, and what to run instead. It refuses to unset the size under a donating service, unless a running donor has a default to go back to.

**Test.** `TestConfigDiskSaysWhatItDoes`, `TestAnInstalledServiceDonatesByItself`.
