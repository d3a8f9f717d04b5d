package node

import (
	"strings"
	"testing"
)

func TestOnlyALaterNumberIsToldAndOnlyOnce(t *testing.T) {
	heard := []string{"", "12345678", "v0.0.0-2027-abc", "0.7.0+other", "0.6.9", "0.9.0_see_evil.example", "0.8.0-dev+1", "0.10.0+2", "0.10.0+3", "0.9.0"}
	for own, want := range map[string]string{"0.7.0+own": "0.8.0-dev 0.10.0", "0.7.0-dev": "0.7.0 0.8.0-dev 0.10.0", "1.0.0": "", "": "", "56a64e4b": ""} {
		var told []string
		r := newerRelease{own: own, tell: func(number string) { told = append(told, number) }}
		for _, build := range heard {
			r.hear(build)
		}
		if got := strings.Join(told, " "); got != want {
			t.Errorf("%q is told of %q, want %q", own, got, want)
		}
	}
}
