# `catch-up --keep mine` revived a retired key if the folder's epoch had passed the swarm's

**Fixed.**

**Found by** a last outside test of the fixes to the operator's commands.

**How it showed.** The key's thief could then replace a model.

**Cause.** Epochs also rise with changes of trackers, so they do not say which key is newer.

**Fix.** A new key is made whenever the two sides have different ones and the folder's would stay.

**Cost.** Dismissing a retired key's catalogue now needs the root key.

**Test.** `TestKeepingMyChangesRevivesNoKey`.
