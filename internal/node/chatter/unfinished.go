package chatter

import (
	"slices"
	"strings"
)

// A fingerprint of an opening shows only that a version has begun a reply alike. Where another version's replies have
// been forgotten, that is too little, so the texts of unfinished replies are kept too, but only in memory.

// maxUnfinished is how many such texts are kept.
const maxUnfinished = 256

// noteUnfinished records the content so far of a trail's reply.
func (f *fingerprints) noteUnfinished(t *trail, content string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t.content = content
	if isFirstPiece := t.next == 0; isFirstPiece {
		f.unfinished = append(f.unfinished, t)
		f.unfinished = slices.Delete(f.unfinished, 0, max(len(f.unfinished)-maxUnfinished, 0))
	}
}

// noteFinished records that a trail's reply has ended whole.
func (f *fingerprints) noteFinished(t *trail) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unfinished = slices.DeleteFunc(f.unfinished, func(other *trail) bool { return other == t })
}

// hasUnfinished reports whether an unfinished reply to the messages with that hash begins with all of text.
func (f *fingerprints) hasUnfinished(history fingerprint, text string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.unfinished, func(t *trail) bool {
		return t.turn.history == history && strings.HasPrefix(t.content, strings.TrimSpace(text))
	})
}
