# With LFM2.5, a tool got a text that the model never wrote

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** `'cd build⏎rm -rf tmp/*.o'` arrived as `" cd build rm -rf tmp / * .o "`.

**Cause.** No string could have a line break, so it fell apart into words and two stray quotes. Those were joined with spaces and divided again, and then formed a valid string.

**Fix.** The text is divided once. A string may have line breaks or three quotes, and a stray quote fails the call. Keys may have any letters. A required call's grammar no longer allows `\/`, which JSON and Python read differently.

**Cost.** None.

**Test.** `TestKeywordsAreReadExactlyOrNotAtAll`, `TestKeywordsHaveNoEscapeThatPythonLacks`.
