# A synthetic model ignored `logit_bias`, the penalties and a `top_k` of 1

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** Such a request got status 200, and the same reply as without the field.

**Cause.** The engine used only the temperature and the seed.

**Fix.** It refuses `logit_bias` and any penalty by name, since it has no vocabulary to apply them to. Settings that leave only the likeliest token make it greedy.

**Cost.** A chat program that always sends a penalty must turn it off to use a synthetic model.

**Test.** `TestNoSettingOfTheSamplerIsIgnored`
