# A `run` that waited for piped input ignored a pause that was saved meanwhile

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** In `slow-command | kestrel run MODEL PROMPT`, `kestrel pause` said that nothing would be fetched, and the chat then fetched 13 MB. A lowered `cache` and `private` were ignored too.

**Cause.** A command read its settings at its start. Until it had locked the data folder, `pause` and `config` could not find it, and only saved their change.

**Fix.** A command reads the saved settings again once it has the lock, and `run` also does so when its input has ended. Flags and variables still come first.

**Test.** `TestARunObeysTheSettingsThatWereSavedWhileItWaitedForInput`.
