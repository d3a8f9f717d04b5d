# Donors deleted every copy of a replaced version, and nothing said that its file was now the only one

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** Donors lacked room for two versions. Within seconds of a replacement, 71 of 101 old slices were on no donor. The old file was then lost.

**Cause.** A last donated copy goes on the seed's proof if a listed slice needs its room. Neither `publish` nor `status` said so.

**Fix.** The deletion stays, since the three copies of a model that is in use come before a second copy of one that the operator has replaced. `publish` says that the old file may become the only copy, and `status` names the versions for which it may be.

**Tried.** The finder proposed keeping one copy until `discard`. Every replacement in a tight swarm would then leave the new version short of copies until the operator acted. The script that asked for that now asks for the warnings, and that no more goes than the new version needs.

**Cost.** An operator who then loses that file loses the old version.

**Test.** `TestStatusNamesTheOldVersionsThatDonorsMayLack`.
