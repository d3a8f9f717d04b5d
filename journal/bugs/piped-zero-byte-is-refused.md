# `run` refused a piped log that had a zero byte

**Fixed.**

**Found by** an outside comparison with 82c33128.

**How it showed.** The error said that the text was not UTF-8, although it was.

**Cause.** Any zero byte was taken for a sign of UTF-16 with no byte order mark.

**Fix.** The sign is now one other byte between two zeros.

**Cost.** Such UTF-16 passes if no line has two ASCII characters together.

**Test.** `TestAPipedFileIsReadAsTextOrRefused`.
