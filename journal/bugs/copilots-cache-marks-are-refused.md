# Copilot's cache marks were refused

**Fixed.**

**Found by** an outside test of [an earlier fix](empty-schema-and-guessed-fields-are-ignored.md), before any release had it.

**How it showed.** `copilot_cache_control` got 400, and a plug-in's user cannot leave it out. One tool that was listed twice, with its keys in another order, was refused too.

**Cause.** Bookkeeping had become a list of whole names, and tools were compared as text.

**Fix.** A name's last words count too, as in `_cache_control` and `_metadata`. Schemas are compared as JSON.

**Cost.** A setting whose name ends so would be ignored.

**Test.** `TestNoSettingPassesForEmptyOrForBookkeeping`, `TestOnlyAToolFromTheConversationReplacesItsNamesake`.
