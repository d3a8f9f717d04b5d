# A volunteer who set `HF_ENDPOINT` did not use that mirror

**Fixed.**

**Found by** reading the code.

**How it showed.** It asked Hugging Face itself, and without its token, so a gated model failed.

**Cause.** Only `publish` looked at the mirror.

**Fix.** A node asks the mirror first, with the token, and the signed address without it if the mirror fails.

**Test.** `TestAVolunteersMirrorIsTriedBeforeTheHub`.
