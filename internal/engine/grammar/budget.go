package grammar

// The validating library cannot be interrupted, and follows a reference afresh each time that it meets it. So its time can grow
// exponentially with the depth of a schema or of a value. This file hooks into its compiled schemas to prevent both.
// See journal/a-request-fails-alone.md.

import (
	"cmp"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

const (
	// baseChecks and checksPerByte limit how often the parts of a schema are applied to one value and its parts.
	baseChecks    = 500_000
	checksPerByte = 100
	// maxValidationTime limits all the validations with one schema together.
	maxValidationTime = 10 * time.Second
	// maxValidationFrames limits the stack, whose overflow would end the process.
	maxValidationFrames = 30_000
	// checksPerLook is how many checks pass between two looks at the stack.
	checksPerLook = 1024
)

// ErrTooCostly means that a validation was given up, so the value may or may not match.
var ErrTooCostly = errors.New("checking a value against it took too much time or memory")

// A budget bounds the validations with one Schema.
type budget struct {
	// hooked holds the compiled schemas that report to the budget.
	hooked map[*jsonschema.Schema]bool
	// pathMatters means that the verdict of a reference cannot be used again.
	pathMatters bool
	spent       time.Duration

	// The fields below belong to the validation that is under way.
	checksLeft int
	began      time.Time
	verdicts   map[question]error
}

// attachBudget gives a compiled schema a budget, as its only extension.
func attachBudget(root *jsonschema.Schema) {
	b := &budget{hooked: make(map[*jsonschema.Schema]bool)}
	b.hook(root)
	root.Extensions = []jsonschema.SchemaExt{b}
}

func budgetOf(root *jsonschema.Schema) *budget { return root.Extensions[0].(*budget) }

// Validate implements jsonschema.SchemaExt.
func (b *budget) Validate(*jsonschema.ValidatorContext, any) { b.check() }

// A question is whether a value matches a schema. An object or a list is known by its address.
type question struct {
	schema *jsonschema.Schema
	value  any
}

// validate is like schema.Validate, but may return ErrTooCostly. The value was decoded from textBytes of JSON.
func (b *budget) validate(schema *jsonschema.Schema, value any, textBytes int) (err error) {
	b.hook(schema)
	b.checksLeft = baseChecks + checksPerByte*textBytes
	b.began = time.Now()
	b.verdicts = make(map[question]error)
	defer func() {
		b.spent += time.Since(b.began)
		switch cause := recover().(type) {
		case nil:
		case giveUp:
			err = ErrTooCostly
		default:
			panic(cause)
		}
	}()
	return schema.Validate(value)
}

// giveUp is the panic with which a hook leaves the library. An error would not do: the library would go on to the next
// alternative, and under "not" take it for a success.
type giveUp struct{}

// check counts one application of a schema or a pattern.
func (b *budget) check() {
	b.checksLeft--
	tooDeep := b.checksLeft%checksPerLook == 0 && runtime.Callers(maxValidationFrames, make([]uintptr, 1)) > 0
	if b.checksLeft < 0 || tooDeep || b.spent+time.Since(b.began) > maxValidationTime {
		panic(giveUp{})
	}
}

// hook has every schema that root leads to report to the budget.
func (b *budget) hook(root *jsonschema.Schema) {
	fresh := b.unhooked(root)
	// With these keywords, what a reference gives depends on the way by which it was reached.
	dependsOnPath := func(s *jsonschema.Schema) bool {
		return s.UnevaluatedProperties != nil || s.UnevaluatedItems != nil || s.DynamicRef != nil || s.RecursiveRef != nil
	}
	b.pathMatters = b.pathMatters || slices.ContainsFunc(fresh, dependsOnPath)
	for _, s := range fresh {
		// The library looks at a schema's format before it goes into any other schema.
		format := cmp.Or(s.Format, &jsonschema.Format{Validate: func(any) error { return nil }})
		s.Format = &jsonschema.Format{Name: format.Name, Validate: func(value any) error {
			b.check()
			return format.Validate(value)
		}}
		if s.Ref != nil && !b.pathMatters {
			s.Ref = &jsonschema.Schema{Location: s.Ref.Location, Extensions: []jsonschema.SchemaExt{reference{b, s.Ref}}}
			b.hooked[s.Ref] = true
		}
	}
}

// unhooked returns the schemas that root leads to and that are not in b.hooked, and adds them to it. It finds them by
// reflection, since some thirty fields hold schemas, and not all are exported.
func (b *budget) unhooked(root *jsonschema.Schema) (fresh []*jsonschema.Schema) {
	var visit func(reflect.Value)
	visit = func(v reflect.Value) {
		switch kind := v.Kind(); {
		case kind == reflect.Pointer && v.Type() == reflect.TypeOf(root):
			if s := (*jsonschema.Schema)(v.UnsafePointer()); s != nil && !b.hooked[s] {
				b.hooked[s] = true
				fresh = append(fresh, s)
			}
		case kind == reflect.Interface, kind == reflect.Pointer && v.Type() == reflect.TypeOf(root.DynamicRef):
			visit(v.Elem())
		case kind == reflect.Struct:
			for i := range v.NumField() {
				visit(v.Field(i))
			}
		case kind == reflect.Slice, kind == reflect.Map:
			for _, element := range v.Seq2() {
				visit(element)
			}
		}
	}
	visit(reflect.ValueOf(root))
	for i := 0; i < len(fresh); i++ {
		visit(reflect.ValueOf(fresh[i]).Elem())
	}
	return fresh
}

// A reference stands in for a $ref, and validates each value against its target only once.
type reference struct {
	budget *budget
	target *jsonschema.Schema
}

// Validate implements jsonschema.SchemaExt.
func (r reference) Validate(ctx *jsonschema.ValidatorContext, value any) {
	q := question{r.target, value}
	if v := reflect.ValueOf(value); v.Kind() == reflect.Map || v.Kind() == reflect.Slice {
		q.value = v.UnsafePointer()
	}
	verdict, known := r.budget.verdicts[q]
	if !known {
		verdict = ctx.Validate(r.target, value, nil)
		r.budget.verdicts[q] = verdict
	}
	ctx.AddErr(verdict)
}
