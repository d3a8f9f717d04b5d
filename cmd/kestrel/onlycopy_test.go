package main

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestStatusNamesTheOldVersionsThatDonorsMayLack(t *testing.T) {
	retired := []catalog.Model{{Name: "recent", Manifest: manifest.Hash{1}, Bytes: 100}, {Name: "ancient", Manifest: manifest.Hash{2}, Bytes: 100}}
	signed := catalog.Catalog{Version: 9, DiscardedUpTo: manifest.Hash{2}}
	if got := onlyCopyAdvice(&wire.Status{Ready: true, RetiredBytes: 90}, signed, retired); !strings.Contains(got, "recent@") || strings.Contains(got, "ancient") {
		t.Errorf("with less than one copy on donors, it says %q", got)
	}
	if got := onlyCopyAdvice(&wire.Status{Ready: true, RetiredBytes: 300}, signed, retired); got != "" {
		t.Errorf("with three copies on donors, it says %q", got)
	}
}

func TestAModelIsNotReadyBeforeItsProjector(t *testing.T) {
	s := &wire.Status{Ready: true, Models: []wire.ModelStatus{{Name: "m", MinCopies: wire.Floor}, {Name: "m-mmproj"}}}
	if state := modelState(s, s.Models[0]); !strings.Contains(state, "projector") {
		t.Errorf("its state is %q", state)
	}
}
