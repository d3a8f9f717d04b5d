# A lying tracker that donors follow can have a withdrawn or replaced model deleted within its week

**Open.** No fix is possible while a new version may take the old one's room.

**Found by** an outside test of the swarm's core.

**How it showed.** It ordered spare copies of a model that had its three, and all 42 slices of a withdrawn model lost every copy.

**Cause.** A retired model makes way for any order of the tracker that a donor follows.

**Fix.** Take a full donor that keeps a retired model, and is told to fetch a listed slice. In one swarm the tracker is honest, and the slice has nowhere else to go. In another the tracker lies, and hides the slice's holders, or the donors that have room. The donor sees the same in both, and in the first it must obey, or a replaced model would keep its successor from three copies for a week.

Refusing orders that are marked as spare copies would only make the liar mark them as repairs. A second tracker could name hidden holders, but the liar could still send every donor for a slice that really lacks a copy. The listed models are not at risk, since deleting their slices needs witnesses.

**Meanwhile.** List only trackers that you trust, and keep an old version's file until you are sure that you do not want it.

**Test.** `TestALyingLeaderDisplacesNoWithdrawnModel`, which is expected to fail.
