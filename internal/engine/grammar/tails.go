package grammar

// llama.cpp keeps a stack for each way of reading the text so far. If four alternatives begin with a member that holds the same
// four again, then a text nested n deep has 4ⁿ readings. This file merges alternatives, so that what they share is read once.

import (
	"cmp"
	"fmt"
	"slices"
)

// maxMergeSteps limits the work of merging, whose result can be far larger than the alternatives. Those that it does not
// reach stay apart, and match the same texts.
const maxMergeSteps = 20_000

// A tail is the rest of an object or an array, from one place in it. It matches first and then next, or else instead.
// Either of those two may be nil.
type tail struct {
	first         Expr
	next, instead *tail
	// rule matches all of the tail.
	rule Expr
}

func (c *compiler) tail(first Expr, next, instead *tail) *tail {
	body := first
	if next != nil {
		body = Sequence(first, next.rule)
	}
	if instead != nil {
		body = OneOf(body, instead.rule)
	}
	return &tail{first: first, next: next, instead: instead, rule: c.name(body)}
}

// merge returns an expression that matches any of the tails.
func (c *compiler) merge(tails []*tail) Expr {
	slices.SortFunc(tails, func(a, b *tail) int { return cmp.Compare(a.rule, b.rule) })
	tails = slices.Compact(tails)
	var rules []Expr
	for _, t := range tails {
		rules = append(rules, t.rule)
	}
	key := fmt.Sprint(rules)
	if rule, ok := c.merged[key]; ok {
		return rule
	}
	if len(tails) < 2 || c.mergeSteps > maxMergeSteps {
		return OneOf(rules...)
	}
	var firsts []Expr
	followers := make(map[Expr][]*tail)
	for _, t := range tails {
		for ; t != nil; t = t.instead {
			c.mergeSteps++
			if followers[t.first] == nil {
				firsts = append(firsts, t.first)
			}
			followers[t.first] = append(followers[t.first], t.next)
		}
	}
	choices := make([]Expr, len(firsts))
	for i, first := range firsts {
		choices[i] = first
		if isLast := slices.Contains(followers[first], nil); !isLast {
			choices[i] = Sequence(first, c.merge(followers[first]))
		}
	}
	c.merged[key] = c.name(OneOf(choices...))
	return c.merged[key]
}
