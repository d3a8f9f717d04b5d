# After `config keep-sharing 0`, an open chat still left an uploader behind

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** It uploaded for the old time.

**Cause.** `run` used the settings that it had read at its start.

**Fix.** It reads `keep-sharing`, `private` and `offline` again when the chat ends, unless a flag or a variable gave them. So a value that was saved meanwhile is not asked for, or overwritten.

**Cost.** None.

**Test.** `TestWhatIsSavedDuringAChatDecidesWhetherSharingGoesOn`.
