package estimate_test

import (
	"math"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

// The shares are those of journal/trained-models.md.
func TestTheShareOfExpertsIsNearThatOfTrainedModels(t *testing.T) {
	for name, measured := range map[string]struct{ picks, after30 float64 }{
		"Kimi Linear": {8.0 / 256, 0.32}, "DeepSeek V2 Lite": {6.0 / 64, 0.78}, "OLMoE": {8.0 / 64, 0.76}, "Granite": {8.0 / 32, 0.89},
	} {
		if got := estimate.ExpertShare(30, measured.picks); math.Abs(got-measured.after30) > 0.1 {
			t.Errorf("%s: got %.2f, want about %.2f", name, got, measured.after30)
		}
	}
}
