# A withdrawn version was fetched again once its name had been given to other weights

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** Answers called the version `replaced`, and chats fetched its slices from the donors.

**Cause.** A version counted as replaced whenever the catalogue listed its name.

**Fix.** The catalogue's entry says in which catalogue its name was used again, so a machine that was off during the withdrawal knows too. What was last listed before that stays withdrawn. To publish the very model that was withdrawn takes the withdrawal back.

**Cost.** Such an entry has a new field, `name_reused_in`. Older nodes ignore it, and an older program refuses to sign a catalogue that has it.

**Test.** `TestAWithdrawnVersionStaysWithdrawnWhenItsNameIsUsedAgain`
