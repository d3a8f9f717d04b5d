// Package jinja renders chat templates as Python's Jinja does with the settings of Hugging Face's transformers library.
//
// Where Python gives a text, this package gives the same text or an error. There are two exceptions: text is never escaped
// for HTML merely because it is added to text that is marked as safe, and Mark is never escaped.
//
// Python raises an error when a template meets a value that its author did not expect, as happens with many tools' schemas.
// In these cases this package goes on. A part of an undefined value is undefined. None, a boolean and a number have no items, and only a
// dictionary has any for dictsort. In JSON,
// an undefined value is null and an iterator is a list. Anything can be added to a string, to which none adds nothing.
//
// A template is a stranger's program, so its depth and the sizes of its values are limited, and it can be interrupted.
// See journal/own-jinja.md.
package jinja

import (
	"fmt"
	"strings"
	"sync/atomic"
)

// Mark is a noncharacter that a caller may put in its texts, that no filter escapes, and that does not change their order.
const Mark = '\uFDD1'

const (
	maxTextBytes = 128 << 20
	maxItems     = 4 << 20
	// maxDepth limits the nesting of calls, blocks and values.
	maxDepth = 1000
	// stepBytes is what one step counts for, beside the bytes that it reads and writes, and itemBytes what an item of a list does.
	stepBytes = 64
	itemBytes = 16
)

// A Template is a compiled template. It is safe for concurrent use.
type Template struct{ body statement }

// Compile parses a template.
func Compile(source string) (_ *Template, err error) {
	defer catch(&err)
	p := &parser{tokens: scan(source)}
	return &Template{body: p.body()}, nil
}

// Options are the optional settings of one rendering.
type Options struct {
	// Interrupt is called at each step. An error from it ends the rendering, which returns that error.
	Interrupt func() error
	// MaxWorkBytes, unless it is zero, limits the steps and the bytes that they handle.
	MaxWorkBytes int64
	// MadeBytes, unless it is nil, has the rough size of each value that the template makes added to it.
	MadeBytes *atomic.Int64
	// Rejoined is called when the template has deleted parts of a text, and returns what to use in place of the result.
	Rejoined func(before, after string) string
}

// Render runs the template. A variable is nil, a bool, an int, a float64, a string, or what Dict, List, FromJSON or Constant
// returns. The template may change the lists and dictionaries.
func (t *Template) Render(variables map[string]any, options Options) (_ string, err error) {
	defer catch(&err)
	s := &scope{run: &run{Options: options, variables: variables}}
	return s.capture(t.body), nil
}

// A failure is the panic with which the parser and the interpreter unwind. It never leaves the package.
type failure struct{ error }

func failf(format string, args ...any) failure { return failure{fmt.Errorf(format, args...)} }

// runaway is the failure of a template that has passed one of the limits.
func runaway(what string) failure { return failf("it %s, and may be in an endless loop", what) }

func catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case failure:
		*err = cause.error
	default:
		panic(cause)
	}
}

// A run is one rendering.
type run struct {
	Options
	variables map[string]any
	workBytes int64
	depth     int
}

// step accounts for one step that reads or makes some values, and ends the rendering if it must not go on.
func (r *run) step(values ...any) {
	r.workBytes += stepBytes
	for _, value := range values {
		if text, ok := value.(string); ok {
			checkBytes(1, len(text))
			r.workBytes += int64(len(text))
		} else if items, ok := sequence(value); ok {
			checkItems(1, len(items))
			r.workBytes += itemBytes * int64(len(items))
		}
	}
	if r.MaxWorkBytes > 0 && r.workBytes > r.MaxWorkBytes {
		panic(runaway("takes too many steps"))
	}
	if r.Interrupt != nil {
		if err := r.Interrupt(); err != nil {
			panic(failure{err})
		}
	}
}

// made is like step, for a value that the template has just made. It returns that value.
func (r *run) made(value any) any {
	r.step(value)
	if r.MadeBytes == nil {
		return value
	}
	items, _ := sequence(value)
	bytes := itemBytes * len(items)
	switch value := value.(type) {
	case string:
		bytes = len(value)
	case *generator:
		bytes = itemBytes * len(value.items)
	case *dict:
		bytes = stepBytes * len(value.keys)
	case *namespace:
		bytes = stepBytes * len(value.fields.keys)
	}
	r.MadeBytes.Add(int64(bytes))
	return value
}

// enter begins a nested call, block or value, and leave ends it.
func (r *run) enter() {
	r.step()
	if r.depth++; r.depth > maxDepth {
		panic(runaway("nests calls or values too deeply"))
	}
}

func (r *run) leave() { r.depth-- }

// checkBytes fails if so many texts of a size would be too long for one, and checkItems does the same for lists.
func checkBytes(count, size int) {
	if size > 0 && count > maxTextBytes/size {
		panic(runaway("makes too long a text"))
	}
}

func checkItems(count, size int) {
	if size > 0 && count > maxItems/size {
		panic(runaway("makes too long a list"))
	}
}

// A writer collects a text of limited length.
type writer struct{ strings.Builder }

func (w *writer) add(text string) {
	checkBytes(1, w.Len()+len(text))
	w.WriteString(text)
}

// A scope holds the variables that one block has set.
type scope struct {
	*run
	outer *scope
	set   []namedValue
}

type namedValue struct {
	name  string
	value any
}

func (s *scope) inner() *scope { return &scope{run: s.run, outer: s} }

func (s *scope) assign(name string, value any) {
	for i := range s.set {
		if s.set[i].name == name {
			s.set[i].value = value
			return
		}
	}
	s.set = append(s.set, namedValue{name, value})
}

func (s *scope) lookUp(name string) any {
	for in := s; in != nil; in = in.outer {
		for _, variable := range in.set {
			if variable.name == name {
				return variable.value
			}
		}
	}
	if value, ok := s.variables[name]; ok {
		return value
	}
	return global(name)
}

// capture returns what a block writes.
func (s *scope) capture(block statement) string {
	var out writer
	if block(s, &out) != goOn {
		panic(failf("break and continue must be directly within a loop"))
	}
	return out.String()
}
