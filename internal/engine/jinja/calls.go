package jinja

// This file has the arguments of a call, the global functions, and the methods of everything but strings.

import "slices"

// A call has the arguments for a function, a method, a filter or a test.
type call struct {
	*run
	name       string
	positional []any
	named      []namedValue
	// caller is the block of a call statement, or nil.
	caller any
}

// required is the default of a parameter that has none.
type required struct{}

// bind takes alternating names and defaults of parameters, and returns their values. It fails for any other argument, so that
// none is silently ignored.
func (c call) bind(signature ...any) []any {
	values := make([]any, len(signature)/2)
	used := 0
	for i := range values {
		at := slices.IndexFunc(c.named, func(argument namedValue) bool { return argument.name == signature[2*i] })
		switch {
		case i < len(c.positional):
			values[i] = c.positional[i]
			used++
		case at >= 0:
			values[i] = c.named[at].value
			used++
		case is[required](signature[2*i+1]):
			panic(failf("%s needs more arguments", c.name))
		default:
			values[i] = signature[2*i+1]
		}
	}
	if used < len(c.positional)+len(c.named) {
		panic(c.unsupported())
	}
	return values
}

// only returns the argument of a call that must have exactly one.
func (c call) only() any { return c.bind("", required{})[0] }

// shift removes the first argument, and returns it.
func (c *call) shift() any {
	if len(c.positional) == 0 {
		panic(failf("%s needs more arguments", c.name))
	}
	first := c.positional[0]
	c.positional = c.positional[1:]
	return first
}

func (c call) unsupported() failure { return failf("this use of %.40q is not supported", c.name) }

func (c call) invoke(callee any) any {
	f, ok := callee.(*function)
	if !ok {
		panic(c.unsupported())
	}
	result := f.run(c)
	c.made(result)
	return result
}

// global returns the function with a name, or an undefined value.
func global(name string) any {
	switch name {
	case "range":
		return &function{call.numbers}
	case "dict":
		return &function{func(c call) any { return c.update(Dict()) }}
	case "namespace":
		return &function{func(c call) any { return &namespace{c.update(Dict())} }}
	case "raise_exception":
		return &function{func(c call) any { panic(failf("%s", c.str(c.bind("message", required{})[0]))) }}
	case "joiner":
		return &function{call.joiner}
	case "cycler":
		return &function{call.cycler}
	}
	return undefined{}
}

// numbers is Python's range.
func (c call) numbers() any {
	if len(c.positional) == 1 {
		c.positional = []any{0, c.positional[0]}
	}
	a := c.bind("", required{}, "", required{}, "", 1)
	count := max(-asInt(calculate("//", calculate("-", a[0], a[1]), a[2])), 0)
	checkItems(count, 1)
	numbers := make(view, count)
	for i := range numbers {
		numbers[i] = asInt(a[0]) + i*asInt(a[2])
	}
	return numbers
}

func (c call) joiner() any {
	separator := c.bind("sep", ", ")[0]
	var next any = ""
	return &function{func(call) any {
		result := next
		next = separator
		return result
	}}
}

func (c call) cycler() any {
	items := c.positional
	fields := as[*dict](Dict("current", c.shift()))
	at := 0
	moveTo := func(next int) {
		at = next % len(items)
		fields.set("current", items[at])
	}
	fields.set("next", &function{func(call) any {
		defer moveTo(at + 1)
		return items[at]
	}})
	fields.set("reset", &function{func(call) any {
		moveTo(0)
		return nil
	}})
	return &namespace{fields}
}

// update adds the call's arguments to a dictionary, and returns that.
func (c call) update(to any) *dict {
	d := as[*dict](to)
	for _, source := range c.positional {
		if other, ok := source.(*dict); ok {
			source = view(other.pairs())
		}
		for _, item := range itemsOf(source) {
			c.step()
			pair := call{name: c.name, positional: itemsOf(item)}.bind("", required{}, "", required{})
			d.set(pair[0], pair[1])
		}
	}
	for _, argument := range c.named {
		d.set(argument.name, argument.value)
	}
	return d
}

// method applies the method that the call names.
func (c call) method(receiver any) (result any) {
	switch receiver := receiver.(type) {
	case string:
		result = c.stringMethod(receiver)
	case *list:
		result = c.listMethod(receiver)
	case *dict:
		result = c.dictMethod(receiver)
	case *namespace:
		result = c.invoke(attribute(receiver, c.name))
	case *loop:
		if c.name != "cycle" || len(c.positional) == 0 {
			panic(c.unsupported())
		}
		result = c.positional[receiver.index%len(c.positional)]
	default:
		panic(failf("%s has no method %.40q", kindOf(receiver), c.name))
	}
	c.made(result)
	return result
}

// listMethod never changes items in place, since a loop may be going through them.
func (c call) listMethod(l *list) any {
	isWanted := func(item any) bool { return c.equal(item, c.only()) }
	switch c.name {
	case "append":
		l.items = append(l.items, c.only())
	case "extend":
		c.made(c.only())
		l.items = append(l.items, itemsOf(c.only())...)
	case "insert":
		c.step(l)
		a := c.bind("", required{}, "", required{})
		at := position(a[0], 0, len(l.items), 0)
		l.items = slices.Concat(l.items[:at], a[1:], l.items[at:])
	case "pop":
		c.step(l)
		at := asInt(c.bind("", -1)[0])
		if at < -len(l.items) || at >= len(l.items) {
			panic(failf("it pops an item that the list does not have"))
		}
		at = position(at, 0, len(l.items), 0)
		popped := l.items[at]
		l.items = slices.Concat(l.items[:at], l.items[at+1:])
		return popped
	case "index":
		if at := slices.IndexFunc(l.items, isWanted); at >= 0 {
			return at
		}
		panic(failf("it looks for an item that the list does not have"))
	case "count":
		return len(l.items) - len(slices.DeleteFunc(slices.Clone(l.items), isWanted))
	default:
		panic(c.unsupported())
	}
	checkItems(1, len(l.items))
	return nil
}

func (c call) dictMethod(d *dict) any {
	switch c.name {
	case "get":
		a := c.bind("", required{}, "", nil)
		return d.getOr(a[0], a[1])
	case "pop":
		a := c.bind("", required{}, "", undefined{})
		popped := d.getOr(a[0], a[1])
		delete(d.values, hashed(a[0]))
		d.keys = slices.DeleteFunc(slices.Clone(d.keys), func(key any) bool { return c.equal(key, a[0]) })
		return popped
	case "update":
		c.update(d)
		return nil
	}
	c.bind()
	switch c.name {
	case "items":
		return view(d.pairs())
	case "keys":
		return view(d.keys)
	case "values":
		return view(mapped(d.keys, func(key any) any { return d.getOr(key, nil) }))
	case "copy":
		c.positional = []any{d}
		return c.update(Dict())
	}
	panic(c.unsupported())
}
