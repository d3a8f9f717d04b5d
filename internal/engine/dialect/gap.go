package dialect

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// GapMarkers are the special tokens by which a model is asked to fill a gap in a file. File is empty in some families.
type GapMarkers struct{ Prefix, Suffix, Middle, File string }

// GapMarkersIn returns the markers among a vocabulary's special tokens, and whether it has them.
func GapMarkersIn(special []Token) (GapMarkers, bool) {
	has := func(text string) bool {
		return slices.ContainsFunc(special, func(t Token) bool { return t.Text == text })
	}
	for _, m := range []GapMarkers{
		{"<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", "<|file_sep|>"},
		{"<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", "<|file_separator|>"},
		{"<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", ""},
		{"<fim_prefix>", "<fim_suffix>", "<fim_middle>", "<file_sep>"},
		{"<fim_prefix>", "<fim_suffix>", "<fim_middle>", ""},
		{"<｜fim▁begin｜>", "<｜fim▁hole｜>", "<｜fim▁end｜>", ""},
		{"<|code_prefix|>", "<|code_suffix|>", "<|code_middle|>", ""},
	} {
		marksGaps := has(m.Prefix) && has(m.Suffix) && has(m.Middle)
		if marksGaps && (m.File == "" || has(m.File)) {
			return m, true
		}
	}
	return GapMarkers{}, false
}

// End reports whether a token ends the text that fills a gap. What follows a marker, or any control token, belongs to another file or
// another gap. Zero markers end nothing.
func (m GapMarkers) End(t Token) bool {
	isMarker := t.Special && t.Text != "" && slices.Contains([]string{m.Prefix, m.Suffix, m.Middle, m.File}, t.Text)
	return m != GapMarkers{} && (t.Control || isMarker)
}

// BeginGap is like Begin, for a request that has a Gap. No chat template is applied, and no marker can be spelt by the files.
func (t *Template) BeginGap(req engine.Request, special []Token) (Turn, error) {
	m, ok := GapMarkersIn(special)
	if !ok {
		return Turn{}, engine.Refuse(engine.CannotFill)
	}
	turn, err := t.Begin(req)
	markers := newBreaker([]string{m.Prefix, m.Suffix, m.Middle, cmp.Or(m.File, m.Prefix)})
	quote := func(text string) string { return markers.within(t.reserved.within(verbatim(text))) }
	var prompt strings.Builder
	for _, file := range req.Gap.Others {
		prompt.WriteString(cmp.Or(m.File, "\n") + quote(file.Name+"\n"+file.Text))
	}
	if len(req.Gap.Others) > 0 {
		prompt.WriteString(m.File + "\n")
	}
	prompt.WriteString(m.Prefix + quote(req.Prompt) + m.Suffix + quote(req.Gap.Suffix) + m.Middle)
	turn.Prompt = t.special.onlyNeeded(prompt.String())
	return turn, err
}
