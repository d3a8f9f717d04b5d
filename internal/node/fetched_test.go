package node

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestOnlyTheVeryFilesThatADonorFetchedAreItsPresentSwarms(t *testing.T) {
	dir := t.TempDir()
	written := time.Unix(100, 5)
	open := func(swarm byte) *fetchedRecord {
		return openFetched(dir, catalog.Key{swarm}, func(manifest.Hash) (time.Time, error) { return written, nil })
	}
	fetched, found := manifest.Hash{1}, manifest.Hash{2}
	open(1).add(fetched)
	for range 2 {
		if r := open(1); !r.has(fetched) || r.has(found) {
			t.Fatalf("after a restart the record is %v", r.times)
		}
	}
	written = time.Unix(50, 0)
	if open(1).has(fetched) {
		t.Error("a file on a drive that was mounted later passes for the one that was fetched")
	}
	written = time.Unix(100, 5)
	if open(2).has(fetched) || open(1).has(fetched) {
		t.Error("a slice that another swarm has counted on since is still this swarm's alone")
	}
}
