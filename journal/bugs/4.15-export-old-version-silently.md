# `export` wrote a replaced version without saying so

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** With no tracker in reach it printed only the bare name.

**Cause.** The command ignored that the exported version was retired.

**Fix.** It names the version, and says what the operator has done with it. So does `import`.

**Test.** `TestExportSaysThatItWritesAReplacedVersion`.
