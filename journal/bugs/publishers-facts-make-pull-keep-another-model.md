# `pull --all` of a publisher's small model also kept any model that she named

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** It reported 200 kB, and kept 51 MB.

**Cause.** Her entry's facts were copied unchecked.

**Fix.** The seed takes the purpose from her manifest, and signs no projector for her. A pull also goes by the manifest.

**Cost.** None.

**Test.** `TestAPublishersEntryHasNoPowerOverOtherModels`, and the script `publishers-facts-make-pull-keep-another-model`.
