# `leave` can keep slices of a withdrawn model, and fail, although another donor has them

**Open.**

**Found by** the storm, with seed 270304, as three donors left at once with the seed away.

**How it showed.** One leaver kept seven slices as possible last copies, and a donor that stayed had at least one of them. Nothing was lost.

**Cause.** It is not known. That donor may have lacked the withdrawn version's manifest, or may not have been named as a witness.

**Fix.** None has been tried yet.

**Meanwhile.** Try again after the model's week, or give `--force` if the operator does not want that model back.

**Test.** `make check` fails when this happens, in `hasOnlyLastRetiredCopies`. No quicker test shows it yet.
