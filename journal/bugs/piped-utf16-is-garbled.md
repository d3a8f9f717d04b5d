# A piped file in UTF-16 reached the model as garbage

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** `run MODEL "Summarise:" < notes.txt` succeeded with a poor reply, if PowerShell or Notepad had saved the file as UTF-16. UTF-8's byte order mark changed the reply too.

**Cause.** `ReadPiped` took the bytes as they were.

**Fix.** It decodes by the byte order mark. What is then not UTF-8, or has a NUL, is refused with the number of its line, which also catches Windows-1252 and a PDF. We do not guess an encoding. Half a character at the very end is let through, since `head -c` leaves one.

**Cost.** A log with one stray byte is now refused, and must go through `iconv -c` first.

**Test.** `TestAPipedFileIsReadAsTextOrRefused`, and the script `piped-utf16-is-garbled`.
