package publish

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// webReadBytes is the most that is asked of a web server in one request. It is large because each
// request costs a round trip.
const webReadBytes = 8 << 20

// AddURL is like Add, for a model whose files are also on a web server at address. Nodes then fetch
// the weights from that server, and not from the seed.
func (f *Folder) AddURL(m *manifest.Manifest, address string) error {
	entry := catalog.Entry(m)
	entry.URL = address
	return f.add(entry, nil, popularity.Profile{})
}

// PublishURL is like Publish, for a model on a web server. It calls open to read each of the
// model's files. It keeps none of the weights, and records the address of the first file in the
// catalogue.
//
// Hashing takes many requests, so a file that is replaced meanwhile would yield a mixture of two
// models. If the server cannot rule that out, the model is read twice, and signed only if both
// readings agree.
func (f *Folder) PublishURL(ctx context.Context, address string, open func(address string) (gguf.Source, error), opts Options) (catalog.Model, error) {
	u, err := url.Parse(address)
	if err != nil {
		return catalog.Model{}, err
	}
	if err := cmp.Or(f.checkCanSign(), catalog.CheckURL(u.String())); err != nil {
		return catalog.Model{}, err
	}
	model, err := hashWebModel(ctx, u.String(), open, opts)
	if err != nil {
		return catalog.Model{}, err
	}
	if !model.knownUnchanged {
		if opts.Rereading != nil {
			opts.Rereading()
		}
		again, err := hashWebModel(ctx, u.String(), open, opts)
		if err != nil {
			return catalog.Model{}, err
		}
		if again.manifest.Hash() != model.manifest.Hash() {
			return catalog.Model{}, fmt.Errorf("%s: the file changed on its server between two readings", u)
		}
	}
	profile, err := opts.profile(ctx, model.manifest)
	if err != nil {
		return catalog.Model{}, err
	}
	entry := catalog.Entry(model.manifest)
	entry.URL = model.firstFileURL
	return entry, f.update(func(d *draft) error {
		d.before = append(d.before, func() error { return f.saveManifest(model.manifest) })
		return cmp.Or(ctx.Err(), d.publish(entry, model.metadata, profile, opts.Staged))
	})
}

// A webModel is the result of reading and hashing a model on a web server once.
type webModel struct {
	manifest     *manifest.Manifest
	metadata     gguf.Metadata
	firstFileURL string
	// knownUnchanged means that the server confirmed that none of the files changed while they were
	// being read.
	knownUnchanged bool
}

func hashWebModel(ctx context.Context, address string, open func(address string) (gguf.Source, error), opts Options) (webModel, error) {
	model, err := gguf.OpenModelWith(address, open)
	if err != nil {
		return webModel{}, err
	}
	defer model.Close()
	if err := opts.check(ctx, model); err != nil {
		return webModel{}, err
	}
	first, err := url.Parse(model[0].Name())
	if err != nil {
		return webModel{}, err
	}
	opts.Name = cmp.Or(opts.Name, defaultName(path.Base(first.Path), len(model)))
	m, err := makeManifest(ctx, model, opts, manifest.Options{ChunkBytes: opts.ChunkBytes}, reading{maxWorkers, webReadBytes}, nil)
	if err != nil {
		return webModel{}, err
	}
	conclusive, err := model.CheckUnchanged()
	if err == nil && conclusive {
		err = checkSample(model, m)
	}
	if err != nil {
		return webModel{}, err
	}
	return webModel{manifest: m, metadata: model[0].Metadata, firstFileURL: first.String(), knownUnchanged: conclusive}, nil
}

// checkSample reads some slices again, and returns an error if any has changed. A server makes its
// ETag of a file's length and time, so it misses a file that is overwritten in place and given its
// old time.
func checkSample(model gguf.Model, m *manifest.Manifest) error {
	const maxSampled = 32
	const slicesPerSampled = 50
	buf := make([]byte, m.ChunkBytes()*max(1, webReadBytes/m.ChunkBytes()))
	// The sample has the first dense slice and the first expert, which were read early.
	sample := []int{0, m.FirstExpert()}
	for step, i := max(slicesPerSampled, m.Len()/maxSampled), 0; i < m.Len(); i += step {
		sample = union(sample, i)
	}
	for _, i := range sample {
		sums, err := hashChunks(model, m.Layout, i, buf)
		if err != nil {
			return err
		}
		if manifest.Sum(sums) != m.Slice(i).Hash {
			return fmt.Errorf("%s: the file changed on its server while it was being read", model[0].Name())
		}
	}
	return nil
}
