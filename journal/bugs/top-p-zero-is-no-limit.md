# `run --top-p 0` sampled from every token

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Three seeds gave three replies, where the API gives the greedy one.

**Cause.** The sampler took 0 for a setting that was not given.

**Fix.** It asks whether the setting was given.

**Test.** `TestEachSettingOfTheSamplerHasItsEffect`
