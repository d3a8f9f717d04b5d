package trackertest

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Boast returns a Node.Disguise that makes the node claim to hold all of a model, whatever it really has.
func Boast(m *manifest.Manifest) func(store.Reader) store.Reader {
	return func(r store.Reader) store.Reader { return boaster{r, m} }
}

type boaster struct {
	store.Reader
	model *manifest.Manifest
}

func (boaster) Durable(manifest.Hash) bool { return true }

func (b boaster) List() (all []manifest.Hash) {
	for i := range b.model.Len() {
		all = append(all, b.model.Slice(i).Hash)
	}
	return all
}
