# A tab from before the upgrade exported a file that lacked attachments

**Fixed.** No release had it.

**Found by** an outside test of the fixes.

**How it showed.** A tab of ed313c81 stayed open, and a new tab saved an attachment of 1,000 characters or more. The old tab's Export wrote `{stored: KEY}` in the text's place without a word, and Import refused that whole file. Its Send failed. The browser's own copy stayed whole.

**Cause.** [Storing a text once](../page-keeps-a-tree.md#storing-a-text-once) changed the form of what is stored under the same keys, and an open page never notices an upgrade.

**Fix.** While the browser holds under a million characters, texts stay in place, as ed313c81 stores them. Beyond that, a shared text's record passes for a branch of its family. An old tab so exports it with the rest, and Import puts it back in its place.

| option | why not |
|---|---|
| Make the old tab reload. | Its code has no way to. |
| New keys for the new form. | Its Export would leave whole conversations out, and it would take each move for a deletion. |
| Share only once the storage is full. | The same loss would remain, in the browsers that have most to lose. |
| Share always, in the new records. | One condition fewer. But an old tab could not send beside any attachment, and ed313c81 could not read the browser after a step back. |
| Keep the text in one branch, and point at that. | A stale tab's Retry can change a turn, and every branch that points at it. |

An outside test broke the first form of those records twice. A sleeping old tab heard late that one had been swept, and deleted the text that had since been stored under the same key; so no key is used twice. And an old tab could chat on in such a record, which no new tab shows; so that send now fails, and the message stays only on the screen.

**Cost.** Up to a fifth of the storage may go on copies, and two families no longer share a text. Beyond the million, an old tab cannot send in a conversation that has a shared text. It shows an error, and a branch that says to reload. If a branch's first prompt is shared, it sends nowhere until then.

**Test.** `TestWhatATabOfAnEarlierReleaseExportsCanBeImportedWhole`, `TestATextThatIsStoredAgainGetsANewKey`, and two scripts in `test/outside/page` with a real tab of ed313c81: the one of this name, and `old-tab-deletes-a-saved-attachment`.
