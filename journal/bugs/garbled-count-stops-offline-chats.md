# A garbled count of traffic stopped even `run --offline`

**Fixed.**

**Found by** an outside test of the clients, which left it as a lead.

**How it showed.** With `monthly-cap` set and `traffic.json` garbled, an offline chat failed with the advice to delete that file.

**Cause.** Every process that starts a node refused a count that it could not read.

**Fix.** An offline process sends nothing, and so goes on. It leaves the file as it is, so that the count does not begin again from zero unnoticed.

**Test.** `TestAGarbledCountStopsNoOfflineCommandAndIsKept`
