# A synthetic model accepted `top_p` and a writer's `name`, and ignored them

**Fixed.**

**Found by** an outside test with real clients.

**How it showed.** At temperature 1, a `top_p` of 0.000001 gave the same reply as none, and not the greedy one. A name changed nothing.

**Cause.** Only the extremes of those settings were read, and only a message's content.

**Fix.** The model draws one of many equally likely replies, of which the greedy one is the first. `top_k`, `top_p` and `typical_p` now limit how many there are. A name is read before its message. Refusing the settings was rejected, since many clients always send them.

**Cost.** A synthetic reply to a request with those fields may differ from before.

**Test.** `TestNoSettingOfTheSamplerIsIgnored`, `TestAWritersNameReachesTheModel`, and the script `synthetic-model-ignores-samplers`.
