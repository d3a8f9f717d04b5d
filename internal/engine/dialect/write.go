package dialect

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// writeCalls returns some calls in the family's markup, for a template that does not render them.
func (d dialect) writeCalls(calls []engine.Call) string {
	var written []string
	for i, call := range calls {
		form := d.call
		if i > 0 && d.laterInList() != "" {
			form = ", " + d.laterInList()
		}
		if d.argument != "" || strings.Contains(string(form), "$KEYWORDS") {
			call.Arguments = d.writeArguments(call.Arguments)
		}
		written = append(written, form.write(call, i))
	}
	if d.list.open != "" {
		return d.list.open + strings.Join(written, ", ") + d.list.end
	}
	return d.calls.open + strings.Join(written, "") + d.calls.end
}

// writeArguments returns the members of a valid JSON object by the dialect's pattern for an argument, or as Python's keyword arguments.
func (d dialect) writeArguments(object string) string {
	var written []string
	members := json.NewDecoder(strings.NewReader(object))
	for _, err := members.Token(); err == nil && members.More(); {
		token, _ := members.Token()
		key, _ := token.(string)
		var value json.RawMessage
		err = members.Decode(&value)
		text, kind := string(value), d.isOther
		if d.argument == "" {
			written = append(written, key+"="+text)
			continue
		}
		if strings.HasPrefix(text, `"`) && json.Unmarshal(value, &text) == nil {
			kind = d.isString
		}
		written = append(written, strings.NewReplacer("$KEY", key, "$TYPE", kind, "$VALUE", text).Replace(string(d.argument)))
	}
	if d.argument == "" {
		return "(" + strings.Join(written, ", ") + ")"
	}
	return strings.Join(written, "")
}

// write formats a tool call in this pattern. Its arguments must already be in the pattern's form.
func (p pattern) write(call engine.Call, index int) string {
	number := strconv.Itoa(index)
	return strings.NewReplacer("$NAME", call.Name, "$INDEX", number, "$ID", "call_"+number,
		"$JSON", call.Arguments, "$ARGUMENTS", call.Arguments, "$KEYWORDS", call.Arguments).Replace(string(p))
}
