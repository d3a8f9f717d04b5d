# With StarCoder2 or CodeGemma, a code completion went on into an invented second file

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** The gap was filled with `a+b/other.py\nimport os\n`, with status 200. StarCoder2's separator was hidden, so no editor could cut there.

**Cause.** A reply ended only at the tokens that llama.cpp calls ends, and of the separators of files it knows only Qwen's.

**Fix.** A gap's reply ends at any of its family's markers, and at any control token, since those are hidden from the client and would join unrelated texts. CodeGemma's `<|file_separator|>` is a marker, so it also divides the other files in that family's prompt.

**Cost.** CodeGemma's completions with `input_extra` change, because their files are now separated as it was trained.

**Test.** `TestAGapEndsWhereAnotherFileOrGapBegins`.
