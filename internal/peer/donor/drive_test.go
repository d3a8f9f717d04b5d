package donor_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
)

func TestADriveThatComesBackIsCountedBeforeAnythingIsStored(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	var mounted atomic.Bool
	d, files := twin(t, donors[0], donor.Config{CheckDrive: func() error {
		if !mounted.Load() {
			return errors.New("the drive is not mounted")
		}
		return nil
	}})
	if donor.StoresRelayed(d) {
		t.Error("it would store relayed slices in the bare mount point")
	}
	path := store.FileOf(files.Dir(), m.Slice(1)).Path
	data, err := os.ReadFile(path)
	must(t, err)
	storetest.Lose(files, m.Slice(1).Hash)
	must(t, os.WriteFile(path, data, 0o600))

	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watching.Go(func() { donor.WatchDrive(d, ctx) })
	mounted.Store(true)
	s.Await("it takes copies again", func() bool { return donor.StoresRelayed(d) })
	if !files.Has(m.Slice(1).Hash) {
		t.Error("it does not know of a file that came with the drive")
	}
}

func TestADonorThatLeavesModelsOutStoresNothingThatItRelays(t *testing.T) {
	t.Parallel()
	_, _, donors := full(t, 1)
	if d, _ := twin(t, donors[0], donor.Config{Choice: donor.Choice{Except: []string{"m"}}}); donor.StoresRelayed(d) {
		t.Error("it would keep slices of a model that its owner has ruled out")
	}
}
