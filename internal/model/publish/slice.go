package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// maxWorkers limits the goroutines that hash a model. This many can hash faster than any disk can
// read. Each one buffers a single chunk of a local file, so slicing takes at most 64 MiB of
// buffers, whatever the size of the model.
const maxWorkers = 16

// Options say how to publish a model. Zero values mean the defaults.
type Options struct {
	// Name defaults to the file's name, in lower case and without its suffixes.
	Name string
	// ChunkBytes sets the size of a chunk, as manifest.Options describes.
	ChunkBytes int
	// Projector is the NAME@VERSION of the model's projector, which is listed or is given in With. It may be empty.
	Projector string
	// Defer, if set, is filled in, and nothing is signed. The caller must close it.
	Defer *Pending
	// With, if set, is signed in the same change as the model.
	With *Pending
	// Staged has donors copy the model, but offers it to nobody until Release.
	Staged bool
	// TrustHTTP allows a model to be read over plain HTTP from outside this machine's own network.
	TrustHTTP bool
	// Progress, if set, is called as the hashing goes on, never concurrently.
	Progress func(doneBytes, totalBytes int64)
	// Rereading, if set, is called before a model on a web server is read a second time to check
	// the first reading. Progress then starts again from zero.
	Rereading func()
	// Waiting, if set, is called when a web server has asked for no requests for a while.
	Waiting func(time.Duration)
	// Retrying, if set, is told why a web server cannot be read for now. The reading goes on once it can.
	Retrying func(error)
	// Allow, if set, waits until some of the wanted bytes may be asked of a web server, and returns how many.
	Allow func(ctx context.Context, wanted int) (int, error)
	// Received, if set, is told of the bytes that come from a web server, and may hold the reading up.
	Received func(ctx context.Context, bytes int) error
	// Check, if set, is given the model before it is hashed. If it returns an error, the model is not
	// published.
	Check func(context.Context, gguf.Model) error
	// Profiler, if set, makes the model's usage profile once the model has been hashed. Publish and
	// PublishURL call it, but Slice does not.
	Profiler Profiler
	// Facts, if set, says what the catalogue should tell of the model.
	Facts func(gguf.Model) gguf.Facts
	// Sized, if set, is told the model's name and size before any weights are read.
	Sized func(name string, bytes int64)
}

// A Profiler makes the usage profile of a model that is being published. It may return the zero
// Profile, to publish the model without one.
type Profiler func(context.Context, *manifest.Manifest) (popularity.Profile, error)

func (o Options) check(ctx context.Context, model gguf.Model) error {
	if o.Sized != nil {
		var bytes int64
		for _, f := range model {
			bytes += f.Size
		}
		o.Sized(o.Name, bytes)
	}
	if o.Check == nil {
		return nil
	}
	return o.Check(ctx, model)
}

// entry returns the catalogue's entry for a model with the manifest m.
func (o Options) entry(m *manifest.Manifest, model gguf.Model) catalog.Model {
	entry := catalog.Entry(m)
	if o.Facts != nil {
		entry.Facts = o.Facts(model)
	}
	return entry
}

func (o Options) profile(ctx context.Context, m *manifest.Manifest) (popularity.Profile, error) {
	if o.Profiler == nil {
		return popularity.Profile{}, nil
	}
	return o.Profiler(ctx, m)
}

// Publish slices a model and lists it in the catalogue, replacing any model with the same name. It
// changes nothing until the moment at which it signs, and signs only if the files are still those
// that it has hashed.
func (f *Folder) Publish(ctx context.Context, path string, opts Options) (*manifest.Manifest, error) {
	if err := f.checkCanSign(); err != nil {
		return nil, err
	}
	s, err := f.slice(ctx, path, opts)
	if err != nil {
		return nil, err
	}
	profile, err := opts.profile(ctx, s.manifest)
	if err != nil {
		s.close()
		return nil, err
	}
	entry := opts.entry(s.manifest, s.files)
	return s.manifest, signModel(f, opts, func(d *draft) error {
		if _, err := s.files.CheckUnchanged(); cmp.Or(ctx.Err(), err) != nil {
			return cmp.Or(ctx.Err(), err)
		}
		d.before = append(d.before, func() error { return f.models.saveHashes(s) })
		d.maxParts = max(d.maxParts, len(s.files))
		savePaths := func() error { return f.models.savePaths(s) }
		if _, err := os.Stat(f.models.path(s.manifest.Hash(), filesSuffix)); err == nil {
			// A running seed may be serving this very model from other files, and must go on doing so
			// if the catalogue cannot be saved.
			d.after = append(d.after, savePaths)
		} else {
			d.before = append(d.before, savePaths)
		}
		return d.publish(entry, s.files[0].Metadata, profile, opts.Staged)
	}, func(bool) { s.close() })
}

// checkCanSign finds the usual reasons why a change would be refused, so that they are not discovered
// after an hour of hashing.
func (f *Folder) checkCanSign() error {
	if err := f.CheckCurrent(); err != nil {
		return err
	}
	if _, err := f.Signer(); err != nil {
		return err
	}
	return os.MkdirAll(f.path(ModelsDir), 0o755)
}

// Slice hashes a model, given the path of any one of its files, and prepares it for Add. The files
// must then stay where they are, unchanged, since the seed serves from them. It is for a caller that
// has the folder to itself.
func (f *Folder) Slice(ctx context.Context, path string, opts Options) (*manifest.Manifest, error) {
	s, err := f.slice(ctx, path, opts)
	if err != nil {
		return nil, err
	}
	defer s.close()
	return s.manifest, errors.Join(f.models.saveHashes(s), f.models.savePaths(s))
}

// A slicedModel has been hashed, but has no records in the folder yet.
type slicedModel struct {
	manifest *manifest.Manifest
	files    gguf.Model
	// chunks is a temporary file with the hashes of the model's chunks.
	chunks *os.File
}

func (s *slicedModel) close() {
	s.files.Close()
	if s.chunks != nil {
		durable.Discard(s.chunks)
	}
}

func (f *Folder) slice(ctx context.Context, path string, opts Options) (_ *slicedModel, err error) {
	if path, err = gguf.AbsPath(path); err != nil {
		return nil, err
	}
	if !utf8.ValidString(path) {
		return nil, fmt.Errorf("the path %q is not UTF-8, so it cannot be recorded for the seed; rename it, or publish through a symbolic link", path)
	}
	s := new(slicedModel)
	if s.files, err = gguf.OpenModel(path); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	opts.Name = cmp.Or(opts.Name, defaultName(filepath.Base(s.files[0].Name()), len(s.files)))
	if err := opts.check(ctx, s.files); err != nil {
		return nil, err
	}
	removeOld(string(f.models), slicingPattern, 24*time.Hour) // A command that was killed while it hashed has left those.
	if err := f.models.hash(ctx, s, opts, manifest.Options{ChunkBytes: opts.ChunkBytes, Projector: opts.Projector}); err != nil {
		return nil, err
	}
	if err := f.keepFirstLayout(ctx, s, opts); err != nil {
		return nil, err
	}
	if err := s.files.Sync(); err != nil {
		return nil, err
	}
	_, err = s.files.CheckUnchanged()
	return s, err
}

const slicingPattern = "slicing.*" + durable.TempSuffix

// hash gives s its manifest and its chunks' hashes.
func (dir modelDir) hash(ctx context.Context, s *slicedModel, opts Options, cut manifest.Options) (err error) {
	if s.chunks, err = os.CreateTemp(string(dir), slicingPattern); err != nil {
		return err
	}
	s.manifest, err = makeManifest(s.files, opts.Name, cut, func(layout *manifest.Layout) ([]manifest.Hash, error) {
		return hashSlices(ctx, s.files, layout, reading{workers: min(runtime.GOMAXPROCS(0), maxWorkers), bytesAtOnce: manifest.DefaultChunkBytes}, s.chunks, opts.Progress)
	})
	return err
}

// keepFirstLayout hashes s again as the first releases cut models, if one of them may have published
// it under this name. If that gives a version which the name has had, s becomes that version.
func (f *Folder) keepFirstLayout(ctx context.Context, s *slicedModel, opts Options) error {
	candidates := f.firstLayoutVersions(s.manifest, firstLayoutOf(s.files, opts))
	if len(candidates) == 0 {
		return nil
	}
	old := &slicedModel{files: s.files}
	err := f.models.hash(ctx, old, opts, firstCut(opts))
	if err == nil && slices.Contains(candidates, old.manifest.Hash()) {
		*s, *old = *old, *s
	}
	old.files = nil
	old.close()
	return err
}

func firstCut(opts Options) manifest.Options {
	return manifest.Options{ChunkBytes: opts.ChunkBytes, FirstLayout: true}
}

// firstLayoutOf returns how the first releases cut a model, or nil if they could not.
func firstLayoutOf(model gguf.Model, opts Options) *manifest.Layout {
	layout, err := manifest.LayOut(model, firstCut(opts))
	if err != nil {
		return nil
	}
	return layout
}

// firstLayoutVersions returns the versions that m's name has had since it last was m, and that have the sizes of its first layout.
func (f *Folder) firstLayoutVersions(m *manifest.Manifest, layout *manifest.Layout) (candidates []manifest.Hash) {
	if layout == nil || m.Engine() == manifest.EngineSynth {
		return nil
	}
	c, _ := f.Catalog() // The command fails by itself if it cannot read the catalogue.
	for _, entry := range f.names.entriesOf(c, m.Name()) {
		if entry.Manifest == m.Hash() {
			break
		}
		if entry.Slices == layout.Len() && entry.Bytes == layout.Bytes() && entry.DenseBytes == layout.DenseBytes() {
			candidates = append(candidates, entry.Manifest)
		}
	}
	return candidates
}

// reading says how many goroutines read a model's files, and how many bytes each reads at once.
type reading struct {
	workers, bytesAtOnce int
	// saved keeps the hashes of the slices that have been read.
	saved checkpoint
}

// makeManifest cuts a model into slices, has them hashed, and returns its manifest.
func makeManifest(model gguf.Model, name string, cut manifest.Options, hash func(*manifest.Layout) ([]manifest.Hash, error)) (*manifest.Manifest, error) {
	if err := model.CheckParts(); len(model) > 1 && err != nil {
		return nil, fmt.Errorf("the %d parts of %s do not belong together: %w", len(model), model[0].Name(), err)
	}
	layout, err := manifest.LayOut(model, cut)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", model[0].Name(), err)
	}
	if err := manifest.CheckName(name); err != nil {
		return nil, err
	}
	hashes, err := hash(layout)
	if err != nil {
		return nil, err
	}
	return manifest.New(name, manifest.EngineFor(model), layout, hashes)
}

func defaultName(firstFile string, parts int) string {
	name := strings.TrimSuffix(firstFile, gguf.PartName("", 0, parts))
	name = strings.TrimSuffix(strings.ToLower(name), ".gguf")
	return strings.Join(strings.Fields(name), "-")
}

// hashSlices returns the slices' hashes, and writes their chunks' hashes to out unless that is nil.
func hashSlices(ctx context.Context, model gguf.Model, layout *manifest.Layout, how reading, out io.WriterAt, progress func(done, total int64)) ([]manifest.Hash, error) {
	var (
		hashes    = make([]manifest.Hash, layout.Len())
		offsets   = hashOffsets(layout)
		taken     atomic.Int64
		mu        sync.Mutex
		doneBytes int64
	)
	how.saved.load(&hashes)
	defer how.saved.save(hashes)
	group, ctx := errgroup.WithContext(ctx)
	for range how.workers {
		group.Go(func() error {
			buf := make([]byte, layout.ChunkBytes()*max(1, how.bytesAtOnce/layout.ChunkBytes()))
			for ctx.Err() == nil {
				i := int(taken.Add(1) - 1)
				if i >= layout.Len() {
					return nil
				}
				hash := hashes[i]
				if hash == (manifest.Hash{}) {
					sums, err := hashChunks(model, layout, i, buf)
					if err == nil && out != nil {
						_, err = out.WriteAt(sums, offsets[i])
					}
					if err != nil {
						return err
					}
					hash = manifest.Sum(sums)
				}
				mu.Lock()
				hashes[i] = hash
				how.saved.saveIfDue(hashes)
				doneBytes += int64(layout.SliceBytes(i))
				if progress != nil {
					progress(doneBytes, layout.Bytes())
				}
				mu.Unlock()
			}
			return ctx.Err()
		})
	}
	return hashes, group.Wait()
}

// hashChunks returns the concatenated hashes of slice i's chunks. The length of buf must be a
// multiple of the chunk size.
func hashChunks(model gguf.Model, layout *manifest.Layout, i int, buf []byte) (sums []byte, err error) {
	extents := layout.Extents(i)
	size := layout.SliceBytes(i)
	for offset := 0; offset < size; offset += len(buf) {
		data := buf[:min(len(buf), size-offset)]
		if err := manifest.ReadExtents(model, extents, int64(offset), data); err != nil {
			return nil, err
		}
		sums = append(sums, manifest.Cut(data, layout.ChunkBytes()).Bytes()...)
	}
	return sums, nil
}

// hashOffsets returns where each slice's hashes begin in a .chunks file.
func hashOffsets(layout *manifest.Layout) []int64 {
	offsets := make([]int64, layout.Len())
	for i := range len(offsets) - 1 {
		s := manifest.Slice{Bytes: layout.SliceBytes(i), ChunkBytes: layout.ChunkBytes()}
		offsets[i+1] = offsets[i] + int64(s.Chunks())*manifest.HashBytes
	}
	return offsets
}
