# A conversation changed version once its client stopped naming one

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** One that began under `NAME@OLD` went on with the new version under `NAME`. One that had been moved with `NAME@NEW` went back to the old version.

**Cause.** Replies under such a name left no fingerprints.

**Fix.** They leave the same as any other reply.

**Cost.** Those chats now write to the record too. On a private machine they cast the same doubt after a restart as others do.

**Test.** `TestAConversationKeepsTheVersionThatItsClientHasNamed`.
