package dialect

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/jinja"
)

// chatML is the template that is used for a model that has none of its own. llama.cpp falls back to
// the same one.
const chatML = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}{{ '<|im_start|>assistant\n' }}"

var (
	variableName = regexp.MustCompile(`\w+`)
	// notVariables matches the parts of a template that name no variable: its text, comments, strings and attributes.
	notVariables = regexp.MustCompile(`(?s)(^|[%}#]\}).*?(\{[{%]|$)|'(\\.|[^'\\])*'|"(\\.|[^"\\])*"|\.\w+`)
)

// Template is a model's compiled chat template, together with the markup of the model's family.
type Template struct {
	dialect
	jinja   *jinja.Template
	source  string
	options jinja.Options
	// named has the texts of the special tokens that have a role, by the names of their variables.
	named map[string]string
	// interruption is the error that has ended the work of a copy from Until.
	interruption error

	// takesParts has the roles whose content the template reads only as a list of typed parts.
	takesParts map[string]bool
	// takesArgumentsAsText means that the template wants a call's arguments as the text of their JSON, and not as an object.
	takesArgumentsAsText bool
	// ignoresUser means that the template renders a user's message in no form. See CheckTemplate.
	ignoresUser bool
	efforts     efforts

	// reasons means that the template has markup for reasoning before it answers.
	reasons bool
	arrangement

	// reserved breaks the special tokens that no message may spell.
	reserved *breaker
	// reservedInResults lists the further tokens that no tool's result may spell.
	reservedInResults []string
	// special knows all of the special tokens.
	special *breaker
}

// Compile parses a chat template. named has the texts of the model's tokens for variables such as bos_token and pad_token,
// and special lists all of its special tokens.
func Compile(source string, named map[string]string, special []Token) (*Template, error) {
	// llama.cpp takes this one name for a template.
	if source == "" || source == "chatml" {
		source = chatML
	}
	compiled, err := jinja.Compile(source)
	if err != nil {
		return nil, fmt.Errorf("the model's chat template cannot be read: %w", err)
	}
	d := dialectOf(source).withVocabulary(source, special)
	known := !d.unknown
	hasCalls := known && strings.Contains(source, "tool_calls")
	t := &Template{
		dialect: d, jinja: compiled, source: source, named: named,
		reasons:     d.start == inHeader || (d.think.end != "" && strings.Contains(source, d.think.end)),
		arrangement: arrangement{rendersTools: known && strings.Contains(source, "tools"), rendersCalls: hasCalls && !d.ownCalls, rendersResults: hasCalls},
	}
	t.reserve(special)
	t.options.Rejoined = t.reserved.rejoined
	t.learnForms(special)
	return t, nil
}

// Until returns a copy of the template for one call of Begin, which calls interrupt at every step of the template. If that
// returns an error, Begin stops and returns it. The size of what the template makes is added to madeBytes, unless that is nil.
func (t *Template) Until(madeBytes *atomic.Int64, interrupt func() error) *Template {
	one := *t
	one.options.MadeBytes = madeBytes
	one.options.Interrupt = func() error {
		if one.interruption == nil {
			one.interruption = interrupt()
		}
		return one.interruption
	}
	return &one
}

// Recommended returns the sampling settings that the publisher of the model's family recommends, if
// they are known.
func (t *Template) Recommended() engine.Sampling { return t.sampling }

// Turn is a request that has been translated for one model: its prompt as text, and the means to
// constrain and parse its reply.
type Turn struct {
	Prompt string
	// Grammar is the GBNF grammar that the reply must match. It is empty if any reply will do. See StandIns.
	Grammar string
	// Parser divides the model's reply into reasoning, content and tool calls.
	Parser *Parser

	demands demands
}

// Begin renders the prompt for a request, and prepares to parse the reply. Its own errors are all
// *engine.RequestError. A template is a program, and may never end: see Until.
func (t *Template) Begin(req engine.Request) (turn Turn, err error) {
	req.Tools, err = checkedTools(req)
	if err != nil {
		return turn, err
	}
	if len(req.Messages) == 0 {
		return Turn{Prompt: verbatim(req.Prompt), Parser: &Parser{section: inContent, verbatim: true}}, nil
	}
	if err := cmp.Or(t.checkMarkup(req), t.checkVariables(req)); err != nil {
		return turn, err
	}
	shown := t.quoted(req)
	shown.Messages, err = pairCalls(besideTheirCalls(shown.Messages))
	if err != nil {
		return turn, err
	}
	turn.Prompt, err = t.prompt(shown)
	if err != nil && slices.ContainsFunc(req.Messages, isEmptyReply) {
		req.Messages = withEmptyRepliesFilled(req.Messages)
		return t.Begin(req)
	}
	if t.interruption != nil {
		return turn, t.interruption
	}
	if err != nil {
		return turn, engine.Refuse("the model's chat template refuses this conversation: %v", err)
	}
	turn.Prompt = t.special.onlyNeeded(turn.Prompt)
	turn.demands = demandsOf(req)
	turn.Parser = newParser(t.dialect, turn.Prompt, slices.Concat(turn.demands.tools, toolsOf(req.Forbidden)))
	turn.Parser.isJSON = turn.demands.schema != nil
	turn.Parser.forbidsCalls = len(req.Tools) == 0
	if err := t.checkOpening(turn.Prompt, turn.Parser.section); err != nil {
		return turn, err
	}
	turn.Grammar, err = t.constraint(turn.demands, turn.Parser.section)
	if err != nil {
		return turn, err
	}
	return turn, turn.demands.prepare()
}

// checkVariables refuses a variable that the template never reads. Two say whether earlier reasoning is shown, and clients send
// those to every model, which does with it as it was trained to.
func (t *Template) checkVariables(req engine.Request) error {
	var names []string
	if len(req.Variables) > 0 {
		names = variableName.FindAllString(notVariables.ReplaceAllString(t.source, " "), -1)
	}
	for _, name := range slices.Sorted(maps.Keys(req.Variables)) {
		if name != "preserve_thinking" && name != "clear_thinking" && !slices.Contains(names, name) {
			return engine.Refuse("this model's chat template has no variable %.60s; leave it out of chat_template_kwargs", name)
		}
	}
	return nil
}

// checkedTools validates the request's tools and returns them. A tool without parameters is given
// the schema of an empty object.
func checkedTools(req engine.Request) (tools []engine.Tool, err error) {
	needsConversation := len(req.Tools) > 0 || req.Schema != nil
	switch {
	case req.MustCall && len(req.Tools) == 0:
		return nil, engine.Refuse("the request requires a tool call, but offers no tools")
	case len(req.Messages) == 0 && needsConversation:
		return nil, engine.Refuse("a request with tools or a JSON schema must have a list of messages, and not a bare prompt")
	}
	known := make(map[string]engine.Tool)
	for _, tool := range req.Tools {
		if len(tool.Parameters) == 0 || string(tool.Parameters) == "null" {
			tool.Parameters = json.RawMessage(`{"type": "object", "properties": {}, "additionalProperties": false}`)
		}
		if tool.Name == "" || !json.Valid(tool.Parameters) {
			return nil, engine.Refuse("the tool %q needs a name, and parameters in JSON", tool.Name)
		}
		if other, isKnown := known[tool.Name]; isKnown && !reflect.DeepEqual(other, tool) {
			return nil, engine.Refuse("the request has two different tools named %.60q", tool.Name)
		}
		known[tool.Name] = tool
		tools = append(tools, tool)
	}
	return tools, nil
}

// unknownDate is what a template is told when it asks for the date. The clock must not change a
// prompt, or a reply could be neither compared nor repeated offline on another day.
const unknownDate = "unknown"

// render runs the chat template on messages, with the tools and the settings of a request. The
// variables are the same as Hugging Face's transformers library passes.
func (t *Template) render(req engine.Request, messages []engine.Message) (string, error) {
	if req.Effort == engine.EffortNone && t.efforts.alwaysReasons {
		req.Effort = engine.EffortLow
	}
	return t.renderAt(t.levelFor(req.Effort), req, messages)
}

// renderAt is like render, with the template's own word for the level of reasoning.
func (t *Template) renderAt(level engine.Effort, req engine.Request, messages []engine.Message) (string, error) {
	var values []any
	for _, m := range messages {
		values = append(values, t.message(m))
	}
	variables := map[string]any{
		"messages":              jinja.List(values...),
		"tools":                 nil,
		"documents":             nil,
		"add_generation_prompt": true,
		"bos_token":             "",
		"eos_token":             "",
		"yesterday":             unknownDate,
		"strftime_now":          jinja.Constant(unknownDate),
	}
	for name, value := range req.Variables {
		if _, isOwn := variables[name]; !isOwn {
			variables[name] = jinja.FromJSON(value)
		}
	}
	for name, text := range t.named {
		variables[name] = text
	}
	if len(req.Tools) > 0 && t.rendersTools {
		var tools []any
		for _, tool := range req.Tools {
			tools = append(tools, jinja.Dict("type", "function", "function",
				jinja.Dict("name", tool.Name, "description", tool.Description, "parameters", jinja.FromJSON(string(tool.Parameters)))))
		}
		variables["tools"] = jinja.List(tools...)
	}
	if req.Effort != "" {
		thinking := req.Effort != engine.EffortNone
		variables["enable_thinking"] = thinking
		variables["thinking"] = thinking
	}
	if level != "" {
		variables["reasoning_effort"] = string(level)
		variables["reasoning_strength"] = string(level)
	}
	return t.jinja.Render(variables, t.options)
}
