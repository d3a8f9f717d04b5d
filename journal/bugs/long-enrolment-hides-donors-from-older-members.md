# After a list of 257 was enrolled, older members could fetch from none of those donors

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** With the seed down their chats failed, though `status` had called the model ready.

**Cause.** Protocol 14 refuses a batch's tickets, and nothing asked who ran it.

**Fix.** The first such change needs `--drop-older` while an older member is online or no tracker answers, and trackers then tell such members to upgrade, by the oldest version in their certificates.

**Cost.** One flag, once.

**Test.** `TestWhatOlderMembersCannotReadNeedsConsentOnce`, and the script `long-enrolment-hides-donors-from-older-members`.
