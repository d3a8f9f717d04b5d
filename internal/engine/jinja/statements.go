package jinja

import (
	"slices"
	"strings"
)

// A statement writes a part of the output, and says how its loop goes on.
type statement func(s *scope, out *writer) flow

type flow int

const (
	goOn flow = iota
	nextRound
	leaveLoop
)

// A parser turns tokens into the functions that run them.
type parser struct {
	tokens []token
	depth  int
}

func (p *parser) next() token {
	first := p.tokens[0]
	if first.kind != endToken {
		p.tokens = p.tokens[1:]
	}
	return first
}

// sees reports whether the next token is one of some keywords or signs.
func (p *parser) sees(words ...string) bool {
	first := p.tokens[0]
	return (first.kind == nameToken || first.kind == signToken) && slices.Contains(words, first.text)
}

func (p *parser) accept(word string) bool {
	found := p.sees(word)
	if found {
		p.next()
	}
	return found
}

func (p *parser) unexpected(wanted string) failure {
	return failf("line %d: expected %s, but found %.20q", p.tokens[0].line, wanted, p.tokens[0].text)
}

func (p *parser) expect(word string) {
	if !p.accept(word) {
		panic(p.unexpected(word))
	}
}

func (p *parser) name() string {
	if p.tokens[0].kind != nameToken {
		panic(p.unexpected("a name"))
	}
	return p.next().text
}

// nest begins a nested block or expression, and returns the function that ends it.
func (p *parser) nest() func() {
	const maxNesting = 200
	if p.depth++; p.depth > maxNesting {
		panic(failf("line %d: it is nested too deeply", p.tokens[0].line))
	}
	return func() { p.depth-- }
}

// commaSeparated parses items up to a closing bracket, and consumes that.
func (p *parser) commaSeparated(closing string, item func()) {
	for !p.accept(closing) {
		item()
		if !p.sees(closing) {
			p.expect(",")
		}
	}
}

// body parses statements, and stops before the first of some keywords that begins a tag. With no keywords, it parses all.
func (p *parser) body(ends ...string) statement {
	defer p.nest()()
	var all []statement
	for p.tokens[0].kind != endToken {
		switch first := p.next(); {
		case first.kind == textToken:
			all = append(all, printing(constant(first.text)))
		case first.text == "{{":
			all = append(all, printing(p.tuple(p.expression)))
			p.expect("}}")
		case p.sees(ends...):
			return inOrder(all)
		default:
			all = append(all, p.statement())
			p.expect("%}")
		}
	}
	if ends != nil {
		panic(p.unexpected(strings.Join(ends, " or ")))
	}
	return inOrder(all)
}

// block parses the end of the present tag, and a body. It consumes the keyword that ends the body, and returns it.
func (p *parser) block(ends ...string) (body statement, end string) {
	p.accept(":")
	p.expect("%}")
	body = p.body(ends...)
	return body, p.name()
}

func inOrder(all []statement) statement {
	return func(s *scope, out *writer) flow {
		s.enter()
		defer s.leave()
		for _, one := range all {
			if then := one(s, out); then != goOn {
				return then
			}
		}
		return goOn
	}
}

func printing(value expression) statement {
	return func(s *scope, out *writer) flow {
		text := s.str(value(s))
		s.made(text)
		out.add(text)
		return goOn
	}
}

func assigning(to target, value expression) statement {
	return func(s *scope, _ *writer) flow {
		to(s, value(s))
		return goOn
	}
}

// statement parses one, from its keyword to just before the end of its last tag.
func (p *parser) statement() statement {
	switch {
	case p.accept("if"):
		return p.ifStatement()
	case p.accept("for"):
		return p.forStatement()
	case p.accept("set"):
		to := p.target()
		if p.accept("=") {
			return assigning(to, p.tuple(p.expression))
		}
		return assigning(to, p.filteredBlock(p.accept("|"), "endset"))
	case p.accept("filter"):
		return printing(p.filteredBlock(true, "endfilter"))
	case p.accept("generation"):
		return printing(p.filteredBlock(false, "endgeneration"))
	case p.accept("with"):
		return p.withStatement()
	case p.accept("macro"):
		return assigning(variable(p.name()), p.macro(p.parameters(), "endmacro"))
	case p.accept("call"):
		return p.callStatement()
	case p.accept("break"):
		return func(*scope, *writer) flow { return leaveLoop }
	case p.accept("continue"):
		return func(*scope, *writer) flow { return nextRound }
	}
	panic(p.unexpected("a statement that is supported"))
}

func (p *parser) ifStatement() statement {
	var conditions []expression
	var bodies []statement
	for keyword := "if"; keyword != "endif"; {
		condition := constant(true)
		ends := []string{"endif"}
		if keyword != "else" {
			condition = p.tuple(p.expression)
			ends = append(ends, "elif", "else")
		}
		var body statement
		body, keyword = p.block(ends...)
		conditions = append(conditions, condition)
		bodies = append(bodies, body)
	}
	return func(s *scope, out *writer) flow {
		for i, condition := range conditions {
			if isTrue(condition(s)) {
				return bodies[i](s, out)
			}
		}
		return goOn
	}
}

func (p *parser) forStatement() statement {
	to := p.target()
	p.expect("in")
	source := p.tuple(p.or)
	var condition expression
	if p.accept("if") {
		condition = p.expression()
	}
	body, end := p.block("endfor", "else")
	otherwise := inOrder(nil)
	if end == "else" {
		otherwise, _ = p.block("endfor")
	}
	return func(s *scope, out *writer) flow {
		roundOf := func(item any) *scope {
			s.step()
			round := s.inner()
			to(round, item)
			return round
		}
		value := source(s)
		l := &loop{items: itemsOf(value)}
		if is[string](value) || condition != nil {
			s.made(tuple(l.items))
		}
		if condition != nil {
			l = &loop{unjudged: l.items, passes: func(item any) bool {
				s.enter() // The condition may ask this very loop for its length.
				defer s.leave()
				return isTrue(condition(roundOf(item)))
			}}
		}
		finishedARound := false
		for ; l.has(l.index); l.index++ {
			round := roundOf(l.items[l.index])
			round.assign("loop", l)
			then := body(round, out)
			if then == leaveLoop {
				break
			}
			finishedARound = finishedARound || then == goOn
		}
		if finishedARound {
			return goOn
		}
		return otherwise(s.inner(), out)
	}
}

// A target stores a value in a variable, in an attribute of a namespace, or item by item in several targets.
type target func(s *scope, value any)

func variable(name string) target { return func(s *scope, value any) { s.assign(name, value) } }

func (p *parser) target() target {
	parts := []target{p.oneTarget()}
	for p.accept(",") {
		parts = append(parts, p.oneTarget())
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return func(s *scope, value any) {
		items := itemsOf(value)
		if len(items) != len(parts) {
			panic(failf("%d values cannot be unpacked into %d variables", len(items), len(parts)))
		}
		for i, part := range parts {
			part(s, items[i])
		}
	}
}

func (p *parser) oneTarget() target {
	if p.accept("(") {
		inner := p.target()
		p.expect(")")
		return inner
	}
	name := p.name()
	if !p.accept(".") {
		return variable(name)
	}
	field := p.name()
	return func(s *scope, value any) {
		as[*namespace](s.lookUp(name)).fields.set(field, value)
	}
}

// filteredBlock parses any filters and a block, as an expression for the block's filtered output.
func (p *parser) filteredBlock(hasFilter bool, end string) expression {
	var body statement
	value := expression(func(s *scope) any { return s.inner().capture(body) })
	for ; hasFilter; hasFilter = p.accept("|") {
		value = p.filter(value)
	}
	body, _ = p.block(end)
	return value
}

func (p *parser) withStatement() statement {
	var targets []target
	var values []expression
	for more := !p.sees("%}"); more; more = p.accept(",") {
		targets = append(targets, p.target())
		p.expect("=")
		values = append(values, p.expression())
	}
	body, _ := p.block("endwith")
	return func(s *scope, out *writer) flow {
		inner := s.inner()
		for i, to := range targets {
			to(inner, values[i](s))
		}
		return body(inner, out)
	}
}

// A parameter is one of a macro's, with its default value.
type parameter struct {
	name     string
	fallback expression
}

func (p *parser) parameters() (all []parameter) {
	p.expect("(")
	p.commaSeparated(")", func() {
		one := parameter{name: p.name(), fallback: constant(undefined{})}
		if p.accept("=") {
			one.fallback = p.expression()
		}
		all = append(all, one)
	})
	return all
}

// macro parses a block, as an expression for a function that returns the block's output.
func (p *parser) macro(parameters []parameter, end string) expression {
	body, _ := p.block(end)
	type notGiven struct{}
	var signature []any
	for _, one := range parameters {
		signature = append(signature, one.name, notGiven{})
	}
	return func(s *scope) any {
		return &function{func(c call) any {
			inner := s.inner()
			// These stay empty, since a call with further arguments is refused.
			inner.assign("kwargs", Dict())
			inner.assign("varargs", tuple{})
			if c.caller != nil {
				inner.assign("caller", c.caller)
			}
			for i, value := range c.bind(signature...) {
				if is[notGiven](value) {
					value = parameters[i].fallback(inner)
				}
				inner.assign(parameters[i].name, value)
			}
			return inner.capture(body)
		}}
	}
}

func (p *parser) callStatement() statement {
	var parameters []parameter
	if p.sees("(") {
		parameters = p.parameters()
	}
	name := p.name()
	arguments := p.arguments(name)
	caller := p.macro(parameters, "endcall")
	return printing(func(s *scope) any {
		c := arguments(s)
		c.caller = caller(s)
		return c.invoke(s.lookUp(name))
	})
}
