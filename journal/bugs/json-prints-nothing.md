# `--json` printed nothing for `config NAME VALUE`, `invite --revoke` and two forms of `enrol`

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** The commands succeeded with no output, so a script's parser failed after the change had been made.

**Cause.** Those forms print nothing for people, and so never reported a result.

**Fix.** Each reports one.

**Cost.** None.

**Test.** `TestChangesOfAccessPrintTheirResultsAsJSON`, and the script `json-prints-nothing`.
