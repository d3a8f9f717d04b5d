# A publisher's `publish` silently cancelled the staged version

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** `release` then said that nothing was staged.

**Cause.** Her version is staged on its way out, and a name has one staged version.

**Fix.** Her program refuses while another is staged, and the seed refuses to replace anybody else's.

**Cost.** She must release or cancel first.

**Test.** `TestAPublishersEntryHasNoPowerOverOtherModels`, and the script `publishers-fix-cancels-the-staged-version`.
