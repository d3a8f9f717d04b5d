# A publisher's 256 replacements made the seed drop the operator's replaced version

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** A chat on it failed, with its file in place.

**Cause.** One list of 256 retired versions served everybody, and records went with it.

**Fix.** Publishers' versions have a share of their own.

**Cost.** Up to 256 more entries.

**Test.** `TestAPublishersVersionsPushNoneOfTheOperatorsOffTheList`, and the script `publishers-changes-make-the-seed-forget-a-version`.
