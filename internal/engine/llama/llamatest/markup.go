package llamatest

import (
	"regexp"
	"slices"
	"strings"
)

// Markup describes how a made-up family of models writes its reasoning and its calls. Open and End enclose all the calls. In Call,
// NAME stands for the tool's name, and either JSON or ARGUMENTS for the arguments. In Argument, KEY and VALUE stand for those of one.
type Markup struct{ Think, EndThink, Open, Call, Argument, End string }

// These have the tags and the layouts of MiniMax M2 and of Tencent's Hy3.
var (
	LikeMiniMax = Markup{
		Think: "<think>", EndThink: "</think>", Open: "<minimax:tool_call>\n", End: "</minimax:tool_call>",
		Call: "<invoke name=\"NAME\">\nARGUMENTS</invoke>\n", Argument: "<parameter name=\"KEY\">VALUE</parameter>\n",
	}
	LikeHy3 = Markup{
		Think: "<think:hy>", EndThink: "</think:hy>", Open: "<tool_calls:hy>\n", End: "</tool_calls:hy>",
		Call:     "<tool_call:hy>NAME<tool_sep:hy>\nARGUMENTS</tool_call:hy>\n",
		Argument: "<arg_key:hy>KEY</arg_key:hy>\n<arg_value:hy>VALUE</arg_value:hy>\n",
	}
)

// Comma divides a Markup's calls, or their arguments.
const Comma = `{{ "" if loop.last else ", " }}`

// InPython writes a list of calls as Python would, between LFM2's tags.
var InPython = Markup{
	Think: "<think>", EndThink: "</think>", Open: "<|tool_call_start|>[", End: "]<|tool_call_end|>",
	Call: "NAME(ARGUMENTS)" + Comma, Argument: "KEY={{ v | tojson if v is string else v }}" + Comma,
}

// Template returns a chat template that writes the markup.
func (m Markup) Template() string {
	argument := strings.NewReplacer("KEY", "{{ k }}", "VALUE", "{{ v if v is string else v | tojson }}").Replace(m.Argument)
	call := strings.NewReplacer("NAME", "{{ c.function.name }}", "JSON", "{{ c.function.arguments | tojson }}",
		"ARGUMENTS", "{% for k, v in c.function.arguments.items() %}"+argument+"{% endfor %}").Replace(m.Call)
	template := "{% if tools %}<|im_start|>system\n{{ tools | tojson }}<|im_end|>{% endif %}{% for m in messages %}<|im_start|>{{ m.role }}\n" +
		"{% if m.reasoning_content %}" + m.Think + "{{ m.reasoning_content }}" + m.EndThink + "{% endif %}{{ m.content }}" +
		"{% if m.tool_calls %}" + m.Open + "{% for c in m.tool_calls %}" + call + "{% endfor %}" + m.End + "{% endif %}<|im_end|>" +
		"{% endfor %}<|im_start|>assistant\n"
	// Jinja drops some line breaks that stand in a template as they are.
	return strings.ReplaceAll(template, "\n", `{{ "\n" }}`)
}

// Tags returns the tags that such a family's vocabulary would have tokens for. Those that close a tag with a name in it are text.
func (m Markup) Tags() []string {
	all := strings.Join([]string{m.Think, m.EndThink, m.Open, m.Call, m.Argument, m.End}, " ")
	tags := regexp.MustCompile(`<[^<>\s=]+>|\[/?[A-Z_]+\]`).FindAllString(all, -1)
	slices.Sort(tags)
	return slices.DeleteFunc(slices.Compact(tags), func(tag string) bool {
		return strings.HasPrefix(tag, "</") && !strings.Contains(all, "<"+tag[2:])
	})
}
