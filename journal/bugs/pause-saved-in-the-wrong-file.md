# `pause` and `config` saved to a file that `serve --config FILE` never reads

**Fixed.**

**Found by** an outside test of the owner's limits.

**How it showed.** The change applied at once, and was lost at the next start.

**Cause.** Each command saved to its own settings file.

**Fix.** A pause is kept in the data folder's own file, which every command reads for that. Any other setting is also saved in the file of whichever Kestrel is running there, or of the folder's service, and the command says so.

**Test.** `TestAPauseAndALimitOutliveAServeThatHasItsOwnSettingsFile`.
