package specimen

import "unicode"

// describeBPE adds the metadata of a byte-level BPE tokenizer, and returns the token that its one merge makes. That merge
// joins a space to the first byte of a character, as those of real vocabularies do.
func (b *builder) describeBPE() (merged string) {
	space, firstByte := inBPE(" "), inBPE("\xEF")
	b.put("tokenizer.ggml.model", "gpt2")
	b.put("tokenizer.ggml.pre", "qwen2")
	b.put("tokenizer.ggml.merges", []string{space + " " + firstByte})
	b.put("tokenizer.ggml.bos_token_id", uint32(1))
	b.put("tokenizer.ggml.eos_token_id", uint32(2))
	return space + firstByte
}

// inBPE spells a text as byte-level BPE does. A byte that is visible in Latin-1 is that character, and the others are numbered from U+0100.
func inBPE(text string) string {
	var alphabet [256]rune
	next := rune(len(alphabet))
	for r := range rune(len(alphabet)) {
		alphabet[r] = r
		if r == ' ' || !unicode.IsPrint(r) {
			alphabet[r] = next
			next++
		}
	}
	var spelled []rune
	for _, c := range []byte(text) {
		spelled = append(spelled, alphabet[c])
	}
	return string(spelled)
}
