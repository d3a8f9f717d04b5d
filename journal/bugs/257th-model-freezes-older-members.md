# A 257th model made older members answer with replaced versions, and serve banned machines

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** `publish` succeeded in silence, and they refused every later catalogue.

**Cause.** Only the new limits were checked.

**Fix.** The first such change needs `--drop-older` while an older member is online or no tracker answers, and trackers then tell such members to upgrade, by the oldest version in their certificates.

**Cost.** One flag, once. Room for every ban is kept under 1 MiB, so the question comes at 832 KiB.

**Test.** `TestWhatOlderMembersCannotReadNeedsConsentOnce`, `TestThoseWhoDialAreShownTheOldestVersionThatIsAdmittedNow`, and the script `257th-model-freezes-older-members`.
