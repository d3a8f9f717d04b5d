# One long run of letters crashed llama.cpp, and ended everybody's chats with that model

**Fixed.**

**Found by** an outside test with real clients.

**How it showed.** A message with 40,000 letters and no space fitted the context. It and another chat ended with `SIGSEGV`. While fixing it we found that the Windows build, under wine, ends at only 200 letters or Han characters, with the pre-tokenizers of gpt-oss and Mistral.

**Cause.** For many vocabularies llama.cpp finds words with `std::regex`. GNU's recurses for each character, and overflowed the thread's 8 MB. Microsoft's throws at a depth of its own.

**Fix.** On Linux, a text is tokenized on a thread whose stack is sized for it, at 2 kB of address space a character. So it gets exactly the tokens that llama.cpp means.
Only a run of over 262,144 characters of one kind is divided, to bound that memory, and on Windows a run of over 176 letters for the families that need it. The cut is in the midst of the run, so it cannot divide a tag.

Our first plan was to tokenize every long stretch in overlapping windows, on all platforms. But digits are grouped from the right in some families, and merges can cascade, so prompts that work today could have changed.

**Cost.** A thread is started for each prompt. Where a run is divided, a token or two at the cut may differ from the tokenizer's own; the text is the same. macOS was not run.

**Test.** `TestALongWordIsTokenized`, also under wine, `TestATextIsDividedOnlyInTheMidstOfAnOverlongRun`, and the script `long-word-ends-other-chats`.
