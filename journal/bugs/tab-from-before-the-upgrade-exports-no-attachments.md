# A tab from before the upgrade exports a file that lacks attachments

**Open.**

**Found by** an outside test of the fixes.

**Class.** Regression, a damaged backup.

**Promise.** The page loses nothing.

**Trigger.** A tab of ed313c81 stays open through the upgrade, and a new tab saves an attachment of 1,000 characters or more.

**How it shows.** The old tab's Export writes `{stored: KEY}` in the text's place without a word, and Import refuses that whole file. Its Send fails with "text.match is not a function". The browser's own copy stays whole.

**Control.** If the old tab is reloaded first, all is well.

**Cause.** texts.js changed the form of what is stored under the same keys, and an open page never notices an upgrade.

**Test.** The script of this name in `test/outside/open` is expected to fail.
