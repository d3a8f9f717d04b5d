# A prompt that was far too long held the engine for minutes before it was refused

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** A million line feeds took over a minute, and 100,000 control tokens took 18 s. Other chats waited meanwhile.

**Cause.** The whole prompt was tokenized before its length was checked, and for some texts llama.cpp's time grows with the square of the length. The templates were not at fault: GLM's renders 1,200 messages in 22 ms.

**Fix.** A long prompt is first counted in parts of 8 KiB, and is refused as soon as it has a quarter more tokens than the context holds.

**Cost.** A long prompt that fits is tokenized twice. The error for one that is far too long gives an estimate of its tokens.

**Test.** `TestAPromptThatIsFarTooLongIsNotTokenizedWhole`
