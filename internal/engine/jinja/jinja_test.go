package jinja

import (
	"strings"
	"sync/atomic"
	"testing"
)

func TestWhatIsNotSupportedOrHasNoEndIsAnError(t *testing.T) {
	const doubling = "{% set ns = namespace(a=[]) %}{% for n in range(99) %}{% set ns.a = [ns.a, ns.a] %}{% endfor %}"
	for source, want := range map[string]string{
		"{{ c | truncate(3) }}":                            "truncate",
		"{{ c | trim(side='left') }}":                      "trim",
		"{{ c.startswith('r', 1) }}":                       "startswith",
		"{{ '{:>5}'.format(1) }}":                          "format",
		"{{ c is escaped }}":                               "escaped",
		`{{ '\N{DASH}' }}`:                                 "escape",
		"a\n{% include 'b' %}":                             "line 2",
		"{% for a in c recursive %}{% endfor %}":           "recursive",
		"{{ 2 ** 64 }}":                                    "too large",
		"{{ c * 999999999 }}":                              "too long",
		"{{ range(999999999) }}":                           "too long",
		"{% macro m() %}{{ m() }}{% endmacro %}{{ m() }}":  "too deeply",
		"{% set l = [] %}{% set _ = l.append(l) %}{{ l }}": "too deeply",
		"{{ " + strings.Repeat("(", 999) + " }}":           "too deeply",
		doubling + "{{ ns.a == ns.a }}":                    "too many steps",
		doubling + "{{ ns.a | tojson }}":                   "too many steps",
	} {
		if got, err := (trial{source, sampleVariables}).render(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s gave %q and %v", source, got, err)
		}
	}
}

func TestATemplateGoesOnPastAValueThatItDidNotExpect(t *testing.T) {
	const source = "{{ 'default: ' + 3 + none + x.y.z }} {{ none | length }} {{ 'a' in none or 'a' in true }}{% for a in true %}a{% endfor %} {{ x | tojson }} {{ [1] | select | tojson }}"
	if got, err := (trial{source, "{}"}).render(); got != "default: 3 0 False null [1]" {
		t.Errorf("got %q and %v", got, err)
	}
}

func FuzzTemplate(f *testing.F) {
	for _, c := range constructs(f) {
		f.Add(c.Source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		first, _ := trial{source, sampleVariables}.render()
		if second, _ := (trial{source, sampleVariables}).render(); second != first {
			t.Errorf("it gave %.200q, and then %.200q", first, second)
		}
	})
}

func TestALoopOverATextCountsItsCharactersAsMade(t *testing.T) {
	template, err := Compile("{% for c in text %}{% endfor %}")
	if err != nil {
		t.Fatal(err)
	}
	var made atomic.Int64
	if _, err := template.Render(map[string]any{"text": "abcd"}, Options{MadeBytes: &made}); err != nil || made.Load() < 4*itemBytes {
		t.Errorf("got %d bytes and %v", made.Load(), err)
	}
}
