# A tool named `think` reaches the model with stray bytes before its name

With DeepSeek V3.1's template and a byte-level BPE vocabulary, the prompt had three bytes that nobody wrote. No release had this.

**Found by** reading the code, and then shown by the test.

**Cause.** Names are quoted as if a template might put them in brackets, so `think` was taken for `<think>`, and got a noncharacter before it. BPE joined that character's first byte to the space before it, so its tokens could not be taken out.

**Fix.** Only the markers of messages are looked for with an opening bracket added.

**Test.** `TestAQuotedTagOrAToolsNameGainsNoTokensUnderBPE`, `TestAWordThatIsATagsNameIsNotBroken`
