// Package storetest has what other packages' tests need of a store.
package storetest

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Lose deletes a store's copy of a slice, whatever keeps it.
func Lose(s *store.Store, h manifest.Hash) { s.Remove(h) }
