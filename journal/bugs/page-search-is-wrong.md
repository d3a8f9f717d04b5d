# The page's search looked in pictures and in hidden attempts

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** Most short words matched a photo's base64. After Retry and Stop, the reply that showed was not found.

**Cause.** It joined every field of a turn.

**Fix.** It reads the reply that stands, and the names and texts of files.

**Test.** `TestASearchLooksOnlyAtWhatIsShown`.
