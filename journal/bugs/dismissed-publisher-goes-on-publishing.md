# `invite alice --publishes ''` succeeded, and Alice then replaced a model

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The list had a new "alice", and her own key still published.

**Cause.** A dismissal made an invite for an unknown name.

**Fix.** It makes none, and takes a key or an invite's text too.

**Cost.** None.

**Test.** `TestADismissalMakesNoInviteAndOutlastsAJoin`, and the script `dismissed-publisher-goes-on-publishing`.
