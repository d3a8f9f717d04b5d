package estimate

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func TestTheBestFitIsTheUsualQuantisationOrTheLargestThatMemoryHolds(t *testing.T) {
	var models []catalog.Model
	add := func(name, quantisation string, parameters, bytes int64) {
		m := catalog.Model{Name: name, Bytes: bytes}
		m.Facts.Quantization = quantisation
		m.Facts.Parameters = parameters
		models = append(models, m)
	}
	add("a:q8", "Q8_0", 30, 32)
	add("a:q4", "Q4_K_M", 30, 18)
	add("a:q3", "Q3_K_M", 30, 14)
	add("a:q2", "Q2_K", 30, 11)
	add("b:q6", "Q6_K", 8, 7)
	add("b:q8", "Q8_0", 8, 9)
	add("sizes:8b", "Q4_K_M", 8, 5)
	add("sizes:30b", "Q8_0", 30, 32)
	add("alone", "Q2_K", 30, 11)
	for memory, want := range map[int64]string{0: "a:q2 b:q6", 10: "a:q2 b:q6", 20: "a:q3 b:q8", 24: "a:q4 b:q8", 512: "a:q4 b:q8"} {
		if got := strings.Join(BestFits(models, memory), " "); got != want {
			t.Errorf("with a memory of %d the best fits are %q, want %q", memory, got, want)
		}
	}
}
