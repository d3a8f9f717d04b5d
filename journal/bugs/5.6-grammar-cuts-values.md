# A schema's grammar cut valid values short

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** Under `maxLength: 10000` a string ended at 1,999 characters, a bounded `3e-4` became `3`, and an id lost its 19th digit. Each reply was reported as complete.

**Cause.** The grammar lowered large counts to llama.cpp's limit, and wrote bounded numbers with six decimals and no exponent.

**Fix.** Large counts are made of blocks. A bounded number is compared with its bounds digit by digit, with or without an exponent, and may have 400 digits. A pattern allows escaped characters, and text around it where it has no anchors. The spellings that are still left out are listed in the reference on the engines.

**Test.** `TestAGrammarCutsNoValidValueShort`, `TestABoundedNumberCanBeAnyWithinItsBounds`.
