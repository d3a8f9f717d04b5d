package dialect

import (
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// gap matches the white space that a model may put between the sections of a reply.
const gap grammar.Expr = `[ \n]{0,4}`

// constraint returns a grammar that forces the reply to be a tool call, or to match the request's
// schema. It returns "" if the request demands neither. The reply begins in the section from, and
// the model is still free to reason first.
func (t *Template) constraint(req engine.Request, from section) (string, error) {
	if !req.MustCall && req.Schema == nil {
		return "", nil
	}
	b := new(grammar.Builder)
	reasoning := grammar.Empty
	switch {
	case from == inReasoning:
		reasoning = b.Through(t.think.end)
	case from != inContent && t.reasons:
		reasoning = grammar.Optional(grammar.Sequence(grammar.Literal(t.think.open), b.Through(t.think.end)))
	}

	var choices []grammar.Expr
	if !req.MustCall {
		content, err := b.Schema(req.Schema)
		if err != nil {
			return "", engine.Refuse("the request's JSON schema cannot be used: %v", err)
		}
		choices = append(choices, grammar.Sequence(grammar.Literal(t.answer), content, grammar.Literal(t.answerEnd)))
	}
	for _, tool := range req.Tools {
		call, err := t.callGrammar(b, tool)
		if err != nil {
			return "", engine.Refuse("the JSON schema for the parameters of the tool %s cannot be used: %v", tool.Name, err)
		}
		choices = append(choices, grammar.Sequence(grammar.Literal(t.calls.open), call, grammar.Literal(t.calls.end)))
	}
	return b.Finish(grammar.Sequence(reasoning, gap, grammar.OneOf(choices...), grammar.Literal(t.end))), nil
}

func (d dialect) callGrammar(b *grammar.Builder, tool engine.Tool) (grammar.Expr, error) {
	slots := map[string]grammar.Expr{"$NAME": grammar.Literal(tool.Name), "$INDEX": "[0-9]{1,4}"}
	if d.argument == "" {
		arguments, err := b.Schema(tool.Parameters)
		slots["$JSON"] = arguments
		return d.call.grammar(slots), err
	}
	properties, err := b.Properties(tool.Parameters)
	var arguments []grammar.Expr
	for _, property := range properties {
		argument := d.argumentGrammar(b, property)
		if !property.Required {
			argument = grammar.Optional(argument)
		}
		arguments = append(arguments, argument)
	}
	slots["$ARGUMENTS"] = grammar.Sequence(arguments...)
	return d.call.grammar(slots), err
}

func (d dialect) argumentGrammar(b *grammar.Builder, p grammar.Property) grammar.Expr {
	before, after, _ := strings.Cut(string(d.argument), "$VALUE")
	kind := d.isOther
	value := grammar.Sequence(p.JSON, grammar.Literal(after))
	switch {
	case p.Choices != nil:
		var choices []grammar.Expr
		for _, choice := range p.Choices {
			choices = append(choices, grammar.Literal(choice+after))
		}
		kind = d.isString
		value = grammar.OneOf(choices...)
	case p.IsString:
		kind = d.isString
		value = b.Through(after)
	}
	slots := map[string]grammar.Expr{"$KEY": grammar.Literal(p.Name), "$TYPE": grammar.Literal(kind)}
	// Allow a line break before each argument, because some of a family's models write one and some
	// do not.
	return grammar.Sequence(`"\n"?`, pattern(before).grammar(slots), value)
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
