# The address of some of a hub's pages published another file than the one named

**Fixed.**

**Found by** reading the code.

**How it showed.** An address with `/raw/`, `/blame/` or `/commit/` lost its file and revision, so the usual quantisation of `main` was taken.

**Cause.** Every unknown kind of page counted as the front page.

**Fix.** Those kinds are understood, as is a revision with slashes in it. Any other kind is refused.

**Test.** `TestNamesAndPagesOnTheHub`.
