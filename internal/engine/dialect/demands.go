package dialect

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// A tool is an engine.Tool together with the schema of its parameters, which is read when it is
// first needed.
type tool struct {
	engine.Tool
	schema func() *grammar.Schema
}

func toolsOf(offered []engine.Tool) (tools []tool) {
	for _, t := range offered {
		tools = append(tools, tool{t, sync.OnceValue(func() *grammar.Schema { return grammar.Parse(t.Parameters) })})
	}
	return tools
}

func toolNamed(tools []tool, name string) *tool {
	if at := slices.IndexFunc(tools, func(t tool) bool { return t.Name == name }); at >= 0 {
		return &tools[at]
	}
	return nil
}

func (t tool) refuse(err error) error {
	return engine.Refuse("the JSON schema for the parameters of the tool %s cannot be used: %v", t.Name, err)
}

func refuseSchema(err error) error {
	return engine.Refuse("the request's JSON schema cannot be used: %v", err)
}

// demands are what a request asks of the form of its reply.
type demands struct {
	tools    []tool
	mustCall bool
	// schema is nil if any content will do.
	schema *grammar.Schema
}

func demandsOf(req engine.Request) demands {
	d := demands{tools: toolsOf(req.Tools), mustCall: req.MustCall}
	if req.Schema != nil && !req.MustCall {
		d.schema = grammar.Parse(req.Schema)
	}
	return d
}

// validates reports whether the calls of a tool must match its schema. That holds for every call
// that is written under a grammar.
func (d demands) validates(t tool) bool { return t.Strict || d.mustCall || d.schema != nil }

// prepare refuses a request whose reply could not be validated, before that reply is computed.
func (d demands) prepare() error {
	if d.schema != nil {
		if err := d.schema.PrepareValidation(); err != nil {
			return refuseSchema(err)
		}
	}
	for _, t := range d.tools {
		if !d.validates(t) {
			continue
		}
		if err := t.schema().PrepareValidation(); err != nil {
			return t.refuse(err)
		}
	}
	return nil
}

// Check returns an error if a finished reply is not what the request demands. It is the last guard,
// for whatever a grammar cannot say. Of a reply that was cut short, it checks only the calls.
func (t Turn) Check(content string, calls []engine.Call, cutShort bool) error {
	d := t.demands
	for _, call := range calls {
		called := toolNamed(d.tools, call.Name)
		if called == nil {
			return fmt.Errorf("the model called the tool %s, although tool_choice forbids that; try again", call.Name)
		}
		if !d.validates(*called) {
			continue
		}
		if err := called.schema().Validate(call.Arguments); err != nil {
			return fmt.Errorf("the model's call of the tool %s does not match the tool's parameters: %w; try again", call.Name, err)
		}
	}
	switch {
	case cutShort || calls != nil:
	case d.mustCall:
		return errors.New("the model's reply has no tool call, although the request requires one; try again")
	case d.schema != nil:
		if err := d.schema.Validate(content); err != nil {
			return fmt.Errorf("the model's reply does not match the request's JSON schema: %w; try again", err)
		}
	}
	return nil
}
