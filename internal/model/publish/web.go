package publish

import (
	"cmp"
	"context"
	"net/url"
	"path"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// webReadBytes is the most that one read takes from a web server. Each costs a round trip, so they are large.
const webReadBytes = 8 << 20

// AddURL is like Add, for a model whose files are also on a web server. The seed leaves the weights to that server.
func (f *Folder) AddURL(m *manifest.Manifest, address string) error {
	entry := catalog.Entry(m)
	entry.URL = address
	return f.add(entry, nil)
}

// PublishURL is like Publish for a model on a web server, whose files open reads. It keeps none of the weights,
// and signs the address of the first file into the catalogue.
func (f *Folder) PublishURL(ctx context.Context, address string, open func(address string) (gguf.Source, error), opts Options) (catalog.Model, error) {
	u, err := url.Parse(address)
	if err != nil {
		return catalog.Model{}, err
	}
	_, err = f.Signer()
	if err := cmp.Or(err, catalog.CheckURL(u.String())); err != nil {
		return catalog.Model{}, err
	}
	model, err := gguf.OpenModelWith(u.String(), open)
	if err != nil {
		return catalog.Model{}, err
	}
	defer model.Close()
	first, err := url.Parse(model[0].Name())
	if err != nil {
		return catalog.Model{}, err
	}

	opts.Name = cmp.Or(opts.Name, defaultName(path.Base(first.Path), len(model)))
	m, err := makeManifest(ctx, model, opts, reading{maxWorkers, webReadBytes}, nil)
	if err != nil {
		return catalog.Model{}, err
	}
	if err := durable.WriteFile(f.modelPath(m.Hash(), manifestSuffix), m.Raw(), 0o644); err != nil {
		return catalog.Model{}, err
	}
	entry := catalog.Entry(m)
	entry.URL = first.String()
	return entry, f.add(entry, model[0].Metadata)
}
