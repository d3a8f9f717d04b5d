package jinja

// This file parses expressions. Its functions go from the operators that bind most loosely to those that bind most tightly.

import "strings"

// An expression computes a value.
type expression func(*scope) any

func constant(value any) expression { return func(*scope) any { return value } }

func evaluate(s *scope, all []expression) []any {
	values := make([]any, len(all))
	for i, one := range all {
		values[i] = one(s)
	}
	return values
}

// tuple parses one item, or several with commas.
func (p *parser) tuple(item func() expression) expression {
	items := []expression{item()}
	if !p.sees(",") {
		return items[0]
	}
	for p.accept(",") && !p.sees(")", "}}", "%}") {
		items = append(items, item())
	}
	return func(s *scope) any { return s.made(tuple(evaluate(s, items))) }
}

func (p *parser) expression() expression {
	defer p.nest()()
	value := p.or()
	for p.accept("if") {
		then := value
		condition := p.or()
		otherwise := constant(undefined{})
		if p.accept("else") {
			otherwise = p.expression()
		}
		value = func(s *scope) any {
			if isTrue(condition(s)) {
				return then(s)
			}
			return otherwise(s)
		}
	}
	return value
}

func (p *parser) or() expression  { return p.logical("or", p.and) }
func (p *parser) and() expression { return p.logical("and", p.not) }

func (p *parser) logical(operator string, operand func() expression) expression {
	value := operand()
	for p.accept(operator) {
		left := value
		right := operand()
		value = func(s *scope) any {
			if first := left(s); isTrue(first) == (operator == "or") {
				return first
			}
			return right(s)
		}
	}
	return value
}

func (p *parser) not() expression {
	if !p.accept("not") {
		return p.comparison()
	}
	operand := p.not()
	return func(s *scope) any { return !isTrue(operand(s)) }
}

func (p *parser) comparison() expression {
	first := p.sum()
	var operators []string
	var operands []expression
	for p.sees("==", "!=", "<", "<=", ">", ">=", "in", "not") {
		operator := p.next().text
		if operator == "not" {
			p.expect("in")
			operator = "not in"
		}
		operators = append(operators, operator)
		operands = append(operands, p.sum())
	}
	if operators == nil {
		return first
	}
	return func(s *scope) any {
		left := first(s)
		for i, operator := range operators {
			right := operands[i](s)
			if !s.compare(operator, left, right) {
				return false
			}
			left = right
		}
		return true
	}
}

func (p *parser) sum() expression           { return p.binary(p.concatenation, "+", "-") }
func (p *parser) concatenation() expression { return p.binary(p.product, "~") }
func (p *parser) product() expression       { return p.binary(p.power, "*", "/", "//", "%") }
func (p *parser) power() expression         { return p.binary(p.filtered, "**") }

func (p *parser) binary(operand func() expression, operators ...string) expression {
	value := operand()
	for p.sees(operators...) {
		operator := p.next().text
		left := value
		right := operand()
		value = func(s *scope) any { return s.operate(operator, left(s), right(s)) }
	}
	return value
}

func (p *parser) filtered() expression {
	for value := p.signed(); ; {
		switch {
		case p.accept("|"):
			value = p.filter(value)
		case p.accept("is"):
			value = p.test(value)
		default:
			return value
		}
	}
}

func (p *parser) filter(operand expression) expression {
	arguments := p.arguments(p.name())
	return func(s *scope) any {
		value := operand(s)
		return arguments(s).filter(value)
	}
}

func (p *parser) test(operand expression) expression {
	isNegated := p.accept("not")
	name := p.name()
	var arguments func(*scope) call
	if hasBareArgument := (p.tokens[0].kind != signToken && !p.sees("else", "or", "and", "if")) || p.sees("[", "{"); hasBareArgument {
		argument := p.postfix()
		arguments = func(s *scope) call { return call{run: s.run, name: name, positional: []any{argument(s)}} }
	} else {
		arguments = p.arguments(name)
	}
	return func(s *scope) any {
		value := operand(s)
		return arguments(s).test(value) != isNegated
	}
}

func (p *parser) signed() expression {
	if !p.sees("-", "+") {
		return p.postfix()
	}
	factor := map[string]int{"-": -1, "+": 1}[p.next().text]
	operand := p.signed()
	return func(s *scope) any { return calculate("*", factor, operand(s)) }
}

func (p *parser) postfix() expression {
	name := p.tokens[0].text
	for value := p.primary(); ; {
		object := value
		switch {
		case p.accept("."):
			value = p.member(object)
		case p.accept("["):
			value = p.subscript(object)
		case p.sees("("):
			arguments := p.arguments(name)
			value = func(s *scope) any {
				callee := object(s)
				return arguments(s).invoke(callee)
			}
		default:
			return value
		}
	}
}

// member parses what follows a dot.
func (p *parser) member(object expression) expression {
	if p.tokens[0].kind == numberToken {
		index := p.primary()
		return func(s *scope) any { return s.item(object(s), index(s)) }
	}
	name := p.name()
	if !p.sees("(") {
		return func(s *scope) any { return attribute(object(s), name) }
	}
	arguments := p.arguments(name)
	return func(s *scope) any {
		receiver := object(s)
		return arguments(s).method(receiver)
	}
}

func (p *parser) subscript(object expression) expression {
	var parts []expression
	for len(parts) == 0 || (len(parts) < 3 && p.accept(":")) {
		part := constant(nil)
		if !p.sees(":", "]") {
			part = p.expression()
		}
		parts = append(parts, part)
	}
	p.expect("]")
	if len(parts) == 1 {
		return func(s *scope) any { return s.item(object(s), parts[0](s)) }
	}
	parts = append(parts, constant(nil))
	return func(s *scope) any { return s.slice(object(s), parts[0](s), parts[1](s), parts[2](s)) }
}

// arguments parses those of a call of something with the given name, if a bracket comes next.
func (p *parser) arguments(name string) func(*scope) call {
	// A label is an argument's name, or "*" or "**" for one that is unpacked, or "".
	var labels []string
	var values []expression
	if p.accept("(") {
		p.commaSeparated(")", func() {
			var label string
			isNamed := p.tokens[0].kind == nameToken && p.tokens[1].kind == signToken && p.tokens[1].text == "="
			if isNamed || p.sees("*", "**") {
				label = p.next().text
				p.accept("=")
			}
			labels = append(labels, label)
			values = append(values, p.expression())
		})
	}
	return func(s *scope) call {
		c := call{run: s.run, name: name}
		for i, value := range evaluate(s, values) {
			s.step(value)
			switch labels[i] {
			case "":
				c.positional = append(c.positional, value)
			case "*":
				c.positional = append(c.positional, itemsOf(value)...)
			case "**":
				for _, key := range as[*dict](value).keys {
					c.named = append(c.named, namedValue{as[string](key), s.item(value, key)})
				}
			default:
				c.named = append(c.named, namedValue{labels[i], value})
			}
		}
		return c
	}
}

func (p *parser) primary() expression {
	var items []expression
	switch kind := p.tokens[0].kind; {
	case p.sees("true", "True", "false", "False"):
		return constant(strings.EqualFold(p.name(), "true"))
	case p.accept("none") || p.accept("None"):
		return constant(nil)
	case kind == nameToken:
		name := p.name()
		return func(s *scope) any { return s.lookUp(name) }
	case kind == numberToken:
		return constant(parseNumber(strings.ReplaceAll(p.next().text, "_", "")))
	case kind == stringToken:
		var text strings.Builder
		for p.tokens[0].kind == stringToken {
			text.WriteString(p.next().text)
		}
		return constant(text.String())
	case p.accept("("):
		if p.accept(")") {
			return constant(tuple{})
		}
		inner := p.tuple(p.expression)
		p.expect(")")
		return inner
	case p.accept("["):
		p.commaSeparated("]", func() { items = append(items, p.expression()) })
		return func(s *scope) any { return s.made(List(evaluate(s, items)...)) }
	case p.accept("{"):
		p.commaSeparated("}", func() {
			items = append(items, p.expression())
			p.expect(":")
			items = append(items, p.expression())
		})
		return func(s *scope) any { return s.made(Dict(evaluate(s, items)...)) }
	}
	panic(p.unexpected("a value"))
}
