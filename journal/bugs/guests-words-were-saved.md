# `--saved-contexts` wrote other users' words into the owner's folder

**Fixed.** A guest's conversation is never saved.

**Found by** reading the code, and shown by `TestOnlyTheOwnersConversationsAreSaved`.

**How it showed.** Another user of the machine chatted through the owner's node. The prompt's tokens stayed in `chatter/contexts`, where the owner could read them and that user could not delete them.

**Cause.** Saving was decided once for each engine, and all users share an engine. It is now decided for each request too. A client that has the `--api-key` counts as the owner, as it does elsewhere.
