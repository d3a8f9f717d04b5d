package publish

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path"
	"slices"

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
// An answer may be damaged on the way, and a file that is replaced meanwhile would yield a mixture of two models. So the files
// must have the hashes that their server states. If it states none, the model is read twice, and signed only if both readings agree.
// A reading that is broken off goes on from there in the next call.
func (f *Folder) PublishURL(ctx context.Context, address string, open func(address string) (gguf.Source, error), opts Options) (catalog.Model, error) {
	u, err := url.Parse(address)
	if err != nil {
		return catalog.Model{}, err
	}
	if err := cmp.Or(f.checkCanSign(), catalog.CheckURL(u.String())); err != nil {
		return catalog.Model{}, err
	}
	var checkpoints []*checkpoint
	discardCheckpoints := func() {
		for _, c := range checkpoints {
			c.discard()
		}
	}
	read := func(cut manifest.Options) (webModel, error) {
		return hashWebModel(ctx, u.String(), open, opts, cut, func(files []*webFile, layout *manifest.Layout) *checkpoint {
			checkpoints = append(checkpoints, checkpointIn(f.path(checkpointsDir), len(checkpoints), files, layout))
			return checkpoints[len(checkpoints)-1]
		})
	}
	cut := manifest.Options{ChunkBytes: opts.ChunkBytes, Projector: opts.Projector}
	model, err := read(cut)
	if err != nil {
		return catalog.Model{}, err
	}
	if candidates := f.firstLayoutVersions(model.manifest, model.firstLayout); len(candidates) > 0 {
		old, err := read(firstCut(opts))
		if err != nil {
			return catalog.Model{}, err
		}
		if slices.Contains(candidates, old.manifest.Hash()) {
			model = old
			model.verified = true
		}
	}
	if !model.verified {
		if opts.Rereading != nil {
			opts.Rereading()
		}
		again, err := read(cut)
		if err != nil {
			return catalog.Model{}, err
		}
		if again.manifest.Hash() != model.manifest.Hash() {
			discardCheckpoints()
			return catalog.Model{}, fmt.Errorf("%s: the file changed on its server between two readings, or was damaged on the way; try again", u)
		}
	}
	profile, err := opts.profile(ctx, model.manifest)
	if err != nil {
		return catalog.Model{}, err
	}
	entry := opts.entry(model.manifest, model.headers)
	entry.URL = model.firstFileURL
	return entry, signModel(f, opts, func(d *draft) error {
		d.before = append(d.before, func() error { return f.models.saveManifest(model.manifest) })
		d.maxParts = max(d.maxParts, len(model.manifest.FileBytes()))
		return cmp.Or(ctx.Err(), d.publish(entry, model.headers[0].Metadata, profile, opts.Staged))
	}, func(signed bool) {
		if signed {
			discardCheckpoints()
		}
	})
}

// A webModel is the result of reading and hashing a model on a web server once.
type webModel struct {
	manifest *manifest.Manifest
	// headers has the model's files, which have been closed.
	headers      gguf.Model
	firstFileURL string
	// firstLayout is how the first releases would have cut the model, or nil if they could not.
	firstLayout *manifest.Layout
	// verified means that what was read has a hash which was known beforehand.
	verified bool
}

func hashWebModel(ctx context.Context, address string, open func(address string) (gguf.Source, error), opts Options, cut manifest.Options,
	checkpointFor func([]*webFile, *manifest.Layout) *checkpoint,
) (webModel, error) {
	model, files, err := openWebModel(address, open)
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
	result := webModel{headers: model, firstFileURL: first.String(), firstLayout: firstLayoutOf(model, opts)}
	result.manifest, err = makeManifest(model, opts.Name, cut, func(layout *manifest.Layout) ([]manifest.Hash, error) {
		saved := checkpointFor(files, layout)
		if !slices.ContainsFunc(files, func(f *webFile) bool { return f.sha256 == nil }) {
			if plan := planReading(layout, len(files)); plan.fitsInMemory() {
				result.verified = true
				return plan.hashSlices(ctx, files, webReadBytes, saved, opts.Progress)
			}
		}
		return hashSlices(ctx, model, layout, reading{maxWorkers, webReadBytes, *saved}, nil, opts.Progress)
	})
	if err == nil {
		_, err = model.CheckUnchanged()
	}
	return result, err
}

func openWebModel(address string, open func(address string) (gguf.Source, error)) (model gguf.Model, files []*webFile, err error) {
	model, err = gguf.OpenModelWith(address, func(address string) (gguf.Source, error) {
		source, err := open(address)
		if err != nil {
			return nil, err
		}
		return newWebFile(source), nil
	})
	for _, part := range model {
		if f, ok := part.Source.(*webFile); ok {
			f.parsed = true
			files = append(files, f)
		}
	}
	return model, files, err
}
