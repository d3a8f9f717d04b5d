# Unrelated Korean words got the very same embedding

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** With all-MiniLM-L6-v2, the words for sea and pier had a cosine of 1.0. A sentence had 11 tokens where the model's own tokenizer gives 28.

**Cause.** llama.cpp's WordPiece keeps only the first character of each decomposition. That strips an accent, but leaves a Korean syllable only its first consonant.

**Fix.** For a WordPiece vocabulary that strips accents, a text is decomposed with NFD before llama.cpp sees it, for embedding and for reranking. That alone left Hindi wrong, since llama.cpp also drops the marks that take space, which are its vowels. Kestrel divides words that have those itself. The counts of tokens now agree with the model's own tokenizer in six scripts.

**Cost.** The vectors of Korean texts, and of those in the scripts of India, change, so an index that has any must be built again.

**Test.** `TestKoreanWordsKeepTheirVowels` and `TestHindiWordsKeepTheirVowelSigns`.
