# In a pattern of pydantic's, `\b` knew only ASCII letters

**Fixed.**

**Found by** an outside test of JSON schemas.

**How it showed.** With the pattern `\bcafé\b`, a reply of "un café noir" failed, and one of "cafés" passed.

**Cause.** Only `\w` and `\W` were given pydantic's meaning.

**Fix.** The validation gives it to `\b` and `\B` too.

**Test.** `TestPydanticsWordsEndWhereItsLettersDo`
