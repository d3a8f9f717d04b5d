package main

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// crowdedStatus has three copies of a model of 100 bytes, and some free room, of which retired versions fill 300 bytes.
func crowdedStatus(freeBytes int64, trusts bool) *wire.Status {
	return &wire.Status{
		Ready: true, KeepsSurplus: !trusts, DiskBytes: 300 + freeBytes, FreeBytes: freeBytes, RetiredBytes: 300,
		Models: []wire.ModelStatus{{Name: "m", Bytes: 100, Slices: 1, MinCopies: 3, ByCopies: []int{0, 0, 0, 1}}},
	}
}

func modelVersion(n byte) catalog.Model {
	return catalog.Model{Name: "m", Manifest: manifest.Hash{n}, Bytes: 100}
}

func TestPublishSaysWhenADiscardIsNeededAndWhatItGivesUp(t *testing.T) {
	first, second, third := modelVersion(1), modelVersion(2), modelVersion(3)
	for name, c := range map[string]struct {
		status   *wire.Status
		fileless []catalog.Model
		want     string
	}{
		"ample room":                     {crowdedStatus(600, false), []catalog.Model{second, first}, ""},
		"every old file is kept":         {crowdedStatus(300, false), nil, ""},
		"no old file is kept":            {crowdedStatus(599, false), []catalog.Model{second, first}, "gone: m@020000000000, m@010000000000."},
		"only the latest file is kept":   {crowdedStatus(500, false), []catalog.Model{first}, "leave that at its path"},
		"that file frees too little":     {crowdedStatus(350, false), []catalog.Model{first}, "gone: m@010000000000."},
		"trusted donors keep one copy":   {crowdedStatus(300, true), []catalog.Model{second, first}, ""},
		"even one copy is too much here": {crowdedStatus(300, true), []catalog.Model{second, first, modelVersion(4), modelVersion(5)}, "`kestrel discard`"},
	} {
		got := publishAdvice(c.status, third, "m", second, oldVersions{fileless: c.fileless})
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: the advice is %q, want %q", name, got, c.want)
		}
	}
}

func TestStatusSaysBeforehandThatOldVersionsWillBeInTheWay(t *testing.T) {
	fileless := oldVersions{fileless: []catalog.Model{modelVersion(1)}, sampled: []catalog.Model{modelVersion(2)}}
	short := crowdedStatus(300, false)
	short.Lack.Bytes = 1
	for want, got := range map[string]string{
		"Another version of m would not fit": statusAdvice(crowdedStatus(350, false), fileless),
		"has changed: m@020000000000.":       statusAdvice(short, fileless),
		"gone: m@010000000000.":              statusAdvice(short, fileless),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("the advice is %q, want %q", got, want)
		}
	}
	full := crowdedStatus(300, false)
	full.Models = append(full.Models, full.Models[0])
	if got := statusAdvice(full, fileless); strings.Contains(got, "discard") {
		t.Errorf("while no copy is missing, the advice is %q", got)
	}
	if got := statusAdvice(crowdedStatus(600, false), fileless) + statusAdvice(short, oldVersions{}); got != "" {
		t.Errorf("where a discard is of no use, the advice is %q", got)
	}
}
