# The command on a share's page failed for every model that sees pictures

**Fixed.**

**Found by** an outside test of the manual, followed to the letter.

**How it showed.** The page gave `kestrel run INVITE seer-mmproj`, which ends with `this model is for showing pictures to another`.

**Cause.** The page named the catalogue's first entry, and a projector is published before its model.

**Fix.** The page leaves projectors out, and names the first model that chats.

**Cost.** None.

**Test.** `TestThePublicPageSuggestsAModelThatChats`.
