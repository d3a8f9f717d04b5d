# One model of 1,025 parts stopped older donors from repairing any model

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** Another model stayed at two copies beside an empty donor.

**Cause.** They cannot read that manifest, and nothing asked who ran them.

**Fix.** The first such change needs `--drop-older` while an older member is online or no tracker answers, and trackers then tell such members to upgrade, by the oldest version in their certificates.

**Cost.** One flag, once. The question comes after the hashing.

**Test.** `TestWhatOlderMembersCannotReadNeedsConsentOnce`, and the script `model-of-many-parts-stops-older-donors`.
