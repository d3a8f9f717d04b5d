package publish

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/durable"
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
	// Progress, if set, is called after each slice, never concurrently.
	Progress func(doneBytes, totalBytes int64)
	// Rereading, if set, is called before a model on a web server is read a second time to check
	// that it has not changed. Progress then starts again from zero.
	Rereading func()
	// Profiler, if set, makes the model's usage profile once the model has been hashed. Publish and
	// PublishURL call it, but Slice does not.
	Profiler Profiler
}

// A Profiler makes the usage profile of a model that is being published. It may return the zero
// Profile, to publish the model without one.
type Profiler func(context.Context, *manifest.Manifest) (popularity.Profile, error)

func (o Options) profile(ctx context.Context, m *manifest.Manifest) (popularity.Profile, error) {
	if o.Profiler == nil {
		return popularity.Profile{}, nil
	}
	return o.Profiler(ctx, m)
}

// Publish slices a model and lists it in the catalogue, replacing any model with the same name.
func (f *Folder) Publish(ctx context.Context, path string, opts Options) (*manifest.Manifest, error) {
	// Check for the signing key first, so that a missing key is not discovered after an hour of
	// slicing.
	if _, err := f.Signer(); err != nil {
		return nil, err
	}
	m, err := f.Slice(ctx, path, opts)
	if err != nil {
		return nil, err
	}
	profile, err := opts.profile(ctx, m)
	if err != nil {
		return nil, err
	}
	return m, f.Add(m, profile)
}

// Slice hashes a model, given the path of any one of its files, and prepares it for Add. The files
// must then stay where they are, unchanged, since the seed serves from them.
func (f *Folder) Slice(ctx context.Context, path string, opts Options) (*manifest.Manifest, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	model, err := gguf.OpenModel(path)
	if err != nil {
		return nil, err
	}
	defer model.Close()
	chunks, err := os.CreateTemp(f.path(modelsDir), "slicing.*"+durable.TempSuffix)
	if err != nil {
		return nil, err
	}
	defer durable.Discard(chunks)
	opts.Name = cmp.Or(opts.Name, defaultName(filepath.Base(model[0].Name()), len(model)))
	m, err := makeManifest(ctx, model, opts, reading{min(runtime.GOMAXPROCS(0), maxWorkers), manifest.DefaultChunkBytes}, chunks)
	if err != nil {
		return nil, err
	}
	if _, err := model.CheckUnchanged(); err != nil {
		return nil, err
	}
	if err := f.saveModel(m, model, chunks); err != nil {
		return nil, err
	}
	return m, nil
}

// reading says how many goroutines read a model's files, and how many bytes each reads at once.
type reading struct{ workers, bytesAtOnce int }

// makeManifest reads and hashes a whole model, and returns its manifest. If chunks is not nil, it
// also writes the hash of every chunk there.
func makeManifest(ctx context.Context, model gguf.Model, opts Options, how reading, chunks io.WriterAt) (*manifest.Manifest, error) {
	layout, err := manifest.LayOut(model, manifest.Options{ChunkBytes: opts.ChunkBytes})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", model[0].Name(), err)
	}
	if err := manifest.CheckName(opts.Name); err != nil {
		return nil, err
	}
	hashes, err := hashSlices(ctx, model, layout, how, chunks, opts.Progress)
	if err != nil {
		return nil, err
	}
	return manifest.New(opts.Name, manifest.EngineFor(model), layout, hashes)
}

func defaultName(firstFile string, parts int) string {
	name := strings.TrimSuffix(firstFile, gguf.PartName("", 0, parts))
	name = strings.TrimSuffix(strings.ToLower(name), ".gguf")
	return strings.Join(strings.Fields(name), "-")
}

func (f *Folder) saveModel(m *manifest.Manifest, model gguf.Model, chunks *os.File) error {
	var paths []string
	for _, file := range model {
		paths = append(paths, file.Name())
	}
	list, err := json.MarshalIndent(paths, "", "\t")
	if err != nil {
		return err
	}
	// Let everyone read the file, because the seed may run as another user than the operator.
	if err := chunks.Chmod(0o644); err != nil {
		return err
	}
	if err := durable.Commit(chunks, f.modelPath(m.Hash(), chunksSuffix)); err != nil {
		return err
	}
	if err := durable.WriteFile(f.modelPath(m.Hash(), filesSuffix), list, 0o644); err != nil {
		return err
	}
	return durable.WriteFile(f.modelPath(m.Hash(), manifestSuffix), m.Raw(), 0o644)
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
	group, ctx := errgroup.WithContext(ctx)
	for range how.workers {
		group.Go(func() error {
			buf := make([]byte, layout.ChunkBytes()*max(1, how.bytesAtOnce/layout.ChunkBytes()))
			for ctx.Err() == nil {
				i := int(taken.Add(1) - 1)
				if i >= layout.Len() {
					return nil
				}
				sums, err := hashChunks(model, layout, i, buf)
				if err != nil {
					return err
				}
				hashes[i] = manifest.Sum(sums)
				if out != nil {
					if _, err := out.WriteAt(sums, offsets[i]); err != nil {
						return err
					}
				}
				if progress != nil {
					mu.Lock()
					doneBytes += int64(layout.SliceBytes(i))
					progress(doneBytes, layout.Bytes())
					mu.Unlock()
				}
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
