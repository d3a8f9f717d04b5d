# `--except a --except b` had a donor copy and serve `a`

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** The donor started with no warning, and copied all of the first model. And `--except qwen3`, the guide's example, left out nothing in a swarm that has `qwen3:q4_k_m`.

**Cause.** A repeated flag replaced the list, and names were compared whole.

**Fix.** A command line is refused if a repeated `--only`, `--except` or `--mirror` would drop a name. A name without a tag stands for all of its tags.

**Considered and rejected.** Adding to the list. A service saves the last text of each flag, and a running donor's setting is changed through the same flag. Refusing a name that matches no model: a service types its flags at every boot, so a withdrawal would keep its donor from starting.

**Cost.** A donor whose `only` or `mirror` has a bare name now takes all of that model's quantisations, within its disk.

**Test.** `TestARepeatedFlagOfModelsDropsNone` and `TestAChosenNameCoversItsTagsAndItsProjector`.
