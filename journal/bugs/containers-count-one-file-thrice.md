# Donors in containers counted one imported file as three copies

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** `status` showed three copies, and no donor had a file of its own.

**Cause.** [A donor's mark](seeds-own-file-counts-as-a-copy.md) came from its folder's path, which is `/data` in every container.

**Fix.** It comes from the donor's id too.

**Cost.** None.

**Test.** `TestDonorsWhoseFoldersHaveOnePathHaveDifferentMarks`, and the script of this name.
