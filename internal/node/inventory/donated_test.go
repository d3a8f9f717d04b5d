package inventory

import (
	"context"
	"maps"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestWhatADonorHasSentOutlastsItsRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sent.json")
	ended, end := context.WithCancel(t.Context())
	end()
	const first, second manifest.ModelID = 1, 1<<64 - 1
	for _, model := range []manifest.ModelID{first, second, first} {
		var sent Sent
		sent.Add(model, 100)
		sent.KeepIn(ended, path)
	}
	if got, want := ReadSent(path), map[manifest.ModelID]int64{first: 200, second: 100}; !maps.Equal(got, want) {
		t.Errorf("the counts are %v, want %v", got, want)
	}
}
