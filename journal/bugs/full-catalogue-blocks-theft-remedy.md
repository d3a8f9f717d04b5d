# `rotate-key --stolen` failed if the catalogue was nearly full

**Fixed.**

**Found by** a review of the code, and then shown by a test.

**How it showed.** It said that the catalogue was too long. No other command could make room, since the folder was behind the thief's catalogue.

**Cause.** The charter that declares a theft names every genuine manifest, and so makes the catalogue longer.

**Fix.** That change, and the second one of `--stolen-folder`, drop usage profiles and then descriptions until the catalogue fits, and say so.

**Cost.** The operator of such a swarm must give those again.

**Test.** `TestAFullCatalogueHasRoomToDeclareATheft`.
