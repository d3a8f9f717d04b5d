package trackerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestEachManifestIsPaidForOnceBeforeItIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := prepayer{charge: func(bytes int64) time.Duration { return time.Duration(max(bytes, 1)) * time.Millisecond }}
		began := time.Now()
		for _, version := range []byte{1, 1, 2, 1} {
			p.await(t.Context(), catalog.Model{Manifest: manifest.Hash{version}, Slices: 1000})
		}
		if waited, want := time.Since(began), 2*1000*manifest.HashBytes*time.Millisecond; waited != want {
			t.Errorf("two manifests waited %v, want %v", waited, want)
		}
	})
}

func TestALiftedCapEndsTheWaitForAManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		liftedAt := time.Now().Add(time.Minute)
		p := prepayer{charge: func(int64) time.Duration {
			if time.Now().Before(liftedAt) {
				return time.Hour
			}
			return 0
		}}
		p.await(t.Context(), catalog.Model{Slices: 1000})
		if late := time.Since(liftedAt); late < 0 || late > time.Second {
			t.Errorf("the wait ended %v after the cap", late)
		}
	})
}
