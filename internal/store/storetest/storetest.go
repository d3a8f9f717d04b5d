// Package storetest has what other packages' tests need of a store.
package storetest

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// Lose deletes a store's copy of a slice, whatever keeps it.
func Lose(s *store.Store, h manifest.Hash) {
	_, _ = s.Delete(new(retain.Donor).Judge(retain.Slice{Hash: h}, retain.Sacrifice).Permit(nil)) // The test sees if the slice stays.
}
