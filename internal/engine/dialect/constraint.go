package dialect

import (
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// gap matches the white space that a model may put between the sections of a reply.
const gap grammar.Expr = `[ \n]{0,4}`

// maxGapBytes is the length of the longest text that gap matches.
const maxGapBytes = 4

// StandIns returns the character that a Turn's grammar has in place of each token of the markup, by the token's ID.
func (t *Template) StandIns() map[int]rune {
	_, standIns := t.withStandIns()
	return standIns
}

// withStandIns returns a copy of the dialect that has one character in place of each tag that is a token, and that a grammar
// can demand. No family has more than eight.
func (d dialect) withStandIns() (dialect, map[int]rune) {
	demanded := strings.Join([]string{d.think.open, d.think.end, d.answer, d.answerEnd, d.calls.open, d.list.open, string(d.call), string(d.argument), d.calls.end, d.end, d.quote}, " ")
	standIns := make(map[int]rune)
	var pairs []string
	for _, tag := range d.tags {
		if standIn := grammar.FirstStandIn + rune(len(standIns)); strings.Contains(demanded, tag.Text) && grammar.IsStandIn(standIn) {
			standIns[tag.ID] = standIn
			pairs = append(pairs, tag.Text, string(standIn))
		}
	}
	return d.replaced(pairs), standIns
}

// constraint returns a grammar that forces the reply to be a tool call, or to match the request's
// schema. It returns "" if the request demands neither. The reply begins in the section from, and
// the model is still free to reason first.
func (t *Template) constraint(want demands, from section) (string, error) {
	if !want.mustCall && want.schema == nil {
		return "", nil
	}
	d, _ := t.withStandIns()
	b := new(grammar.Builder)
	reasoning := grammar.Empty
	switch {
	case from == inReasoning:
		reasoning = b.Through(d.think.end)
	case from != inContent && t.reasons:
		reasoning = grammar.Optional(grammar.Sequence(grammar.Literal(d.think.open), b.Through(d.think.end)))
	}

	var choices []grammar.Expr
	if !want.mustCall {
		content, err := b.Schema(want.schema)
		if err != nil {
			return "", refuseSchema(err)
		}
		choices = append(choices, grammar.Sequence(grammar.Literal(d.answer), content, grammar.Literal(d.answerEnd)))
	}
	for _, tool := range want.tools {
		call, err := d.callGrammar(b, tool)
		if err != nil {
			return "", tool.refuse(err)
		}
		choices = append(choices, grammar.Sequence(grammar.Literal(d.calls.open+d.list.open), call, grammar.Literal(d.list.end+d.calls.end)))
	}
	return b.Finish(grammar.Sequence(reasoning, gap, grammar.OneOf(choices...), grammar.Literal(d.end))), nil
}

func (d dialect) callGrammar(b *grammar.Builder, tool tool) (grammar.Expr, error) {
	slots := map[string]grammar.Expr{"$NAME": grammar.Literal(tool.Name), "$INDEX": "[0-9]{1,4}", "$ID": "[a-zA-Z0-9_.:-]{1,80}"}
	if strings.Contains(string(d.call), "$KEYWORDS") {
		arguments, err := b.Keywords(tool.schema())
		slots["$KEYWORDS"] = arguments
		return d.call.grammar(slots), err
	}
	if d.argument == "" {
		arguments, err := b.SchemaWithQuote(tool.schema(), d.quote)
		slots["$JSON"] = arguments
		return d.call.grammar(slots), err
	}
	before, after, _ := strings.Cut(string(d.argument), "$VALUE")
	arguments, err := b.Arguments(tool.schema(), after, func(a grammar.Argument) grammar.Expr {
		if d.escapesKeys && a.Declared != "" {
			a.Name = grammar.Literal(strings.NewReplacer("&", "&amp;", `"`, "&quot;").Replace(a.Declared))
		}
		typed := func(kind string, value grammar.Expr) grammar.Expr {
			return grammar.Sequence(pattern(before).grammar(map[string]grammar.Expr{"$KEY": a.Name, "$TYPE": grammar.Literal(kind)}), value)
		}
		// Allow a line break before each argument, because some of a family's models write one and some
		// do not.
		return grammar.Sequence(`"\n"?`, grammar.OneOf(typed(d.isString, a.Text), typed(d.isOther, a.JSON)))
	})
	slots["$ARGUMENTS"] = arguments
	return d.call.grammar(slots), err
}

// grammar returns an expression that matches the pattern, given an expression for each of its
// slots.
func (p pattern) grammar(slots map[string]grammar.Expr) grammar.Expr {
	var parts []grammar.Expr
	for _, part := range p.parts() {
		if slot, ok := slots[part]; ok {
			parts = append(parts, slot)
		} else {
			parts = append(parts, grammar.Literal(part))
		}
	}
	return grammar.Sequence(parts...)
}
