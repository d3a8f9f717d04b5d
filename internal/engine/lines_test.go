package engine

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALineLimitEndsAReplyHoweverItIsDivided(t *testing.T) {
	const reply = "é:\n\t\tb\n  c\n d\ne"
	for _, test := range []struct {
		gap  Gap
		want string
	}{
		{Gap{}, reply},
		{Gap{MinIndent: 1}, "é:\n\t\tb\n  c\n d\n"},
		{Gap{MinIndent: 2}, "é:\n\t\tb\n  c\n "},
		{Gap{MinIndent: 3}, "é:\n\t\t"},
		{Gap{MaxTime: 4 * time.Second}, "é:\n\t\tb\n"},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := LineLimit{Gap: test.gap}
			var got string
			for _, c := range reply {
				got += l.Feed(string(c))
				time.Sleep(time.Second)
			}
			if got != test.want || l.Ended != (got != reply) {
				t.Errorf("%+v leaves %q, want %q", test.gap, got, test.want)
			}
			if whole := (&LineLimit{Gap: test.gap}).Feed(reply); test.gap.MaxTime == 0 && whole != got {
				t.Errorf("%+v leaves %q of one piece", test.gap, whole)
			}
		})
	}
}
