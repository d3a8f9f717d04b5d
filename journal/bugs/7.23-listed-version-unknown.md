# `MODEL@VERSION` from `kestrel list` was unknown until the bare name had been used

**Fixed.**

**Found by** a recorded storm, and by an outside test of the clients.

**How it showed.** `run` failed with `unknown model`, and the APIs with 404.

**Cause.** A named version was looked for only among the manifests on the disk.

**Fix.** If the catalogue lists that version, its manifest is fetched. `pull` and the APIs' descriptions of a model take such names too. A version needs all twelve digits, since fewer could match another.

**Test.** `TestTheListedVersionCanBeNamedOnANewMachine`
