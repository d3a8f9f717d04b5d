# In a well-filled browser, a tab from before the upgrade can fail to send, and lose a typed message

**Open.** Reload the tab. It takes a tab of ed313c81, and over a million characters in the browser's storage.

**Found by** an outside test of [the fix to such a tab's Export](tab-from-before-the-upgrade-exports-no-attachments.md).

**How it shows.** The tab shows each shared text as a branch that says to reload. A message that is sent there fails with an error, and is gone after the reload. And once a branch's first prompt is shared, Send hangs in every conversation of that tab, with no error; that message is saved.

**Cause.** The turn is saved in the text's record, which a new tab and Import leave out. The old list of conversations takes a first prompt for a string.

**Fix.** The message was first answered too, and now is not. A record with no turn would be out of reach, but ed313c81's page could then not load after a step back. Never sharing a first prompt would copy a long one at each Retry.

**Test.** The script of this name in `test/outside/page` is expected to fail. The hang has none.
