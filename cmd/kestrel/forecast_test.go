package main

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

func TestShowSaysPlainlyWhenAModelIsHopeless(t *testing.T) {
	for _, test := range []struct {
		pace estimate.Pace
		want []string
	}{
		{estimate.Pace{ComputeS: 0.05}, []string{"about 20 tokens a second"}},
		{estimate.Pace{ComputeS: 0.5, DiskS: 4.5}, []string{"hopeless", "5 s a token", "the memory has no room"}},
		{estimate.Pace{ComputeS: 0.5, DiskS: 4.5, DownloadS: 29}, []string{"hopeless", "85 min for a paragraph", "the disk has no room"}},
	} {
		var shown strings.Builder
		printForecast(&shown, chatter.Forecast{Pace: test.pace, TokensPerS: 1 / test.pace.TokenS(), Hopeless: test.pace.Hopeless()})
		for _, want := range test.want {
			if !strings.Contains(shown.String(), want) {
				t.Errorf("no %q in:\n%s", want, &shown)
			}
		}
		if strings.Contains(shown.String(), "warning") != test.pace.Hopeless() {
			t.Errorf("for %+v:\n%s", test.pace, &shown)
		}
	}
}
