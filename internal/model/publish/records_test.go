package publish

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestTheFolderKeepsTheRecordsOfItsLatestRetiredVersions(t *testing.T) {
	f := newFolder(t)
	var versions []manifest.Hash
	for i := range uint64(keptRetired + 2) {
		versions = append(versions, publishTiny(t, f, "m", i+1))
	}
	for _, h := range versions {
		check(t, os.Chtimes(f.models.path(h, filesSuffix), time.Time{}, time.Now().Add(-1000*24*time.Hour)))
	}
	check(t, f.TrustEveryone(true))
	if kept := f.RetiredSources(must(f.Catalog())); len(kept) != keptRetired+1 {
		t.Errorf("before any discard, the folder knows the files of %d retired versions", len(kept))
	}
	check(t, f.DiscardRetired())
	kept := backUp(t, f).RetiredSources(must(f.Catalog()))
	if len(kept) != keptRetired || kept[0].Manifest.Hash() != versions[keptRetired] {
		t.Errorf("a backup knows the files of %d retired versions", len(kept))
	}
	if files := must(os.ReadDir(f.path(ModelsDir))); len(files) != 3*(keptRetired+1) {
		t.Errorf("the folder has %d records", len(files))
	}
}

func TestNoWithdrawnOrDisownedVersionCountsAsReplaced(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "m", 1)
	genuine := publishTiny(t, f, "m", 2)
	check(t, f.RotateStolenKey())
	publishTiny(t, f, "m", 3)
	publishTiny(t, f, "n", 4)
	publishTiny(t, f, "n", 5)
	check(t, f.Withdraw("n"))
	if got := f.Replaced(must(f.Catalog())); !slices.Equal(got, []manifest.Hash{genuine}) {
		t.Errorf("the replaced versions are %v, want only %v", got, genuine)
	}
}

func TestTheAdviceToPublishAStagedVersionAgainKeepsItStaged(t *testing.T) {
	swarm := newFolder(t)
	restored := backUp(t, swarm)
	stageTiny(t, swarm, "m", 1)
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	if _, err := restored.Snapshot(); err == nil || !strings.Contains(err.Error(), "--name m --staged") {
		t.Errorf("the advice is: %v", err)
	}
}
