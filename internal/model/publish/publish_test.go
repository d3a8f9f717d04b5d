package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newFolder(tb testing.TB) *Folder {
	return must(Init(tb.TempDir(), []wire.Peer{{ID: wire.PeerID{1}, Addrs: []string{"tracker.example:4100"}}}, nil))
}

func tiny(seed uint64) llamatest.Model {
	return llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 1, Experts: 2, Seed: seed}
}

func TestSlicesRebuildTheFilesBitForBit(t *testing.T) {
	for i, variant := range llamatest.Variants() {
		t.Run(variant.String(), func(t *testing.T) {
			t.Parallel()
			variant.Layers = 2
			variant.Experts = 3
			f := newFolder(t)
			m := must(f.Publish(t.Context(), variant.Write(t), Options{ChunkBytes: []int{0, 10007, 65536}[i%3]}))
			source := must(f.Snapshot()).Sources[0]
			model := must(gguf.OpenModel(source.Paths[0]))
			defer model.Close()

			var rebuilt [][]byte
			for _, size := range m.FileBytes() {
				rebuilt = append(rebuilt, bytes.Repeat([]byte{0xAA}, int(size)))
			}
			for i := range m.Len() {
				data := make([]byte, m.SliceBytes(i))
				if err := manifest.ReadExtents(model, m.Extents(i), 0, data); err != nil {
					t.Fatal(err)
				}
				data = must(must(source.ChunkHashes(i)).Verify(0, data)).Bytes()
				if i >= m.FirstExpert() && !bytes.Equal(data, expert(model, m.Layer(i), int64((i-m.FirstExpert())%3))) {
					t.Fatalf("%s does not hold that expert's matrices", m.Describe(i))
				}
				for _, e := range m.Extents(i) {
					data = data[copy(rebuilt[e.File][e.Offset:][:e.Length], data):]
				}
			}
			for i, path := range source.Paths {
				if !bytes.Equal(rebuilt[i], must(os.ReadFile(path))) {
					t.Errorf("%s was not rebuilt", path)
				}
			}
			if _, routed := m.Expert(0, 0); routed == (variant.Arch == llamatest.DeepSeek2) {
				t.Errorf("layer 0 has experts: %t", routed)
			}
		})
	}
}

func TestANewChatTemplateKeepsEveryWeightSlice(t *testing.T) {
	for _, parts := range []int{1, 3} {
		f := newFolder(t)
		model := tiny(1)
		model.Parts = parts
		old := must(f.Publish(t.Context(), model.Write(t), Options{Name: "m"}))
		model.Template = strings.Repeat("{# a longer template #}", 50)
		path := model.Write(t)
		m := must(f.Publish(t.Context(), path, Options{Name: "m"}))
		files := must(gguf.OpenModel(path))
		defer files.Close()

		var changed int
		for i := range m.Len() {
			if len(old.Refs(m.Slice(i).Hash)) > 0 {
				continue
			}
			changed++
			for _, e := range m.Extents(i) {
				if e.Offset+e.Length > files[e.File].DataOffset {
					t.Errorf("in %d parts, %s is new, and has weights", parts, m.Describe(i))
				}
			}
		}
		if changed == 0 {
			t.Errorf("in %d parts, no slice is new", parts)
		}
	}
}

// expert reads one expert's matrices, finding them by the files' own headers and not by a manifest.
func expert(model gguf.Model, layer int, expert int64) (data []byte) {
	for _, file := range model {
		for _, t := range file.Tensors {
			if strings.HasPrefix(t.Name, fmt.Sprintf("blk.%d.", layer)) && strings.HasSuffix(t.Name, "_exps.weight") {
				each := t.Bytes() / t.Dims[2]
				data = append(data, must(io.ReadAll(io.NewSectionReader(file, t.Offset+expert*each, each)))...)
			}
		}
	}
	return data
}

func TestMemoryDoesNotGrowWithTheWeights(t *testing.T) {
	// This model has two experts of 100 MB each, which need chunks larger than the default.
	path := llamatest.Model{Arch: llamatest.Mixtral, Hollow: true, Layers: 1, Experts: 2, ExpertWidth: 1 << 16}.Write(t)
	f := newFolder(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	m := must(f.Slice(t.Context(), path, Options{}))
	runtime.ReadMemStats(&after)
	if n := after.TotalAlloc - before.TotalAlloc; n > 32<<20 || m.ChunkBytes() != 512<<10 {
		t.Errorf("allocated %d bytes, with chunks of %d", n, m.ChunkBytes())
	}
}

func contents(dir string) map[string]string {
	files := make(map[string]string)
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		files[path] = string(data)
		return nil
	})
	return files
}

func TestBadInputChangesNothing(t *testing.T) {
	f := newFolder(t)
	good := tiny(0).Write(t)
	must(f.Publish(t.Context(), good, Options{Name: "kept"}))
	file := func(data []byte) string {
		path := filepath.Join(t.TempDir(), "kept.gguf")
		os.WriteFile(path, data, 0o644)
		return path
	}
	publish := func(path string, opts Options) error {
		_, err := f.Publish(t.Context(), path, opts)
		return err
	}
	whole := must(os.ReadFile(good))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, interrupted := f.Publish(cancelled, good, Options{})
	_, again := Init(f.dir, nil, nil)
	before := contents(f.dir)
	for want, err := range map[string]error{
		"does not begin with":     publish(file([]byte("<html>not found</html>")), Options{}),
		"download unfinished":     publish(file(whole[:len(whole)-100]), Options{}),
		"has no experts":          publish(file([]byte(strings.NewReplacer("_exps.", "_else.", "_embd.", "_else.").Replace(string(whole)))), Options{}),
		"the path names a folder": publish(t.TempDir(), Options{}),
		"cannot name a model":     publish(good, Options{Name: "two\nlines"}),
		"256 chunks of 10 bytes":  publish(good, Options{ChunkBytes: 10}),
		"unknown model":           f.Withdraw("absent"),
		"at least one tracker":    f.SetTrackers(nil),
		"context canceled":        interrupted,
		"already holds a swarm":   again,
	} {
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("got %v, want one line with %q", err, want)
		}
	}
	// The fifteen entries are four folders, the catalogue, its spare copy, its parent and its provenance, its lock file, the three keys
	// and the model's three files.
	if after := contents(f.dir); !maps.Equal(after, before) || len(after) != 15 {
		t.Errorf("the folder changed, and has %d entries", len(after))
	}
}

func TestASeedFollowsTheFolderWithoutTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFolder(t)
		invite := must(f.Invite())
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		snapshots := make(chan Snapshot)
		follow := func() {
			f.Follow(ctx, slog.New(slog.DiscardHandler), func(s Snapshot) error {
				snapshots <- s
				return nil
			})
		}
		expect := func(want ...*manifest.Manifest) {
			t.Helper()
			s := <-snapshots
			c := must(catalog.Verify(s.Envelope, invite.Root))
			if len(s.Sources) != len(want) || len(c.Models) != len(want) {
				t.Fatalf("version %d lists %v, want %d models", c.Version, c.Models, len(want))
			}
			for i, m := range want {
				if s.Sources[i].Manifest.Hash() != m.Hash() || c.Models[i] != catalog.Entry(m) {
					t.Fatalf("version %d lists %v in place of %s", c.Version, c.Models[i], m.Name())
				}
			}
		}
		go follow()
		expect()
		a := must(f.Publish(ctx, tiny(1).Write(t), Options{Name: "a"}))
		expect(a)
		b := must(f.Publish(ctx, tiny(2).Write(t), Options{Name: "b"}))
		expect(a, b)
		f.RotateKey()
		expect(a, b)
		a = must(f.Publish(ctx, tiny(3).Write(t), Options{Name: "a"}))
		expect(b, a)
		f.Withdraw("b")
		keys := must(filepath.Glob(f.path("signing-*.pem")))
		// Three versions have three records each, since the two that are retired keep theirs for a while.
		if records := must(os.ReadDir(f.path(ModelsDir))); len(keys) != 1 || len(records) != 3*3 {
			t.Errorf("left %v and %v", keys, records)
		}
		os.Remove(keys[0])
		expect(a)
		if err := f.Withdraw("a"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("without the key: %v", err)
		}
	})
}

func TestAFolderKnowsWhenItIsBehind(t *testing.T) {
	f := newFolder(t)
	// after returns a copy of the folder, to which some changes have been made.
	after := func(changes ...func(*Folder) error) *Folder {
		dir := t.TempDir()
		err := os.CopyFS(dir, os.DirFS(f.dir))
		clone := must(Open(dir))
		for _, change := range changes {
			err = errors.Join(err, change(clone))
		}
		return must(clone, err)
	}
	seed := func(id byte) func(*Folder) error {
		return func(f *Folder) error { return f.SetSeeds([]wire.PeerID{{id}}) }
	}
	rotate := func(f *Folder) error { return f.RotateKey() }
	// A rotation that no tracker has confirmed may have been made in an old backup.
	rotateInTouch := func(f *Folder) error {
		f.notes.noteSaved(provenance{}) // The copy stands for the original folder, and not for a restored one.
		return f.WithCopies(func() []Copy { return []Copy{{Envelope: must(f.Envelope()), Confirmed: true}} }).RotateKey()
	}
	for name, tc := range map[string]struct {
		folder, swarm *Folder
		want          error
	}{
		"the same":         {f, f, nil},
		"ahead":            {after(seed(1)), f, nil},
		"behind":           {f, after(seed(1)), ErrBehind},
		"behind by a key":  {f, after(rotate), ErrBehind},
		"forked":           {after(seed(1)), after(seed(2)), ErrBehind},
		"a retired key's":  {after(rotateInTouch), after(seed(1), seed(2)), nil},
		"ahead by a key":   {after(seed(1), seed(2), rotate), after(seed(1), seed(2)), nil},
		"a stolen key's":   {after((*Folder).RotateStolenKey), after(seed(1), seed(2)), nil},
		"forked by a key":  {after(rotate), after(seed(1), seed(2)), ErrBehind},
		"another swarm's":  {f, newFolder(t), nil},
		"a node with none": {f, &Folder{dir: t.TempDir()}, nil},
	} {
		copied, _ := os.ReadFile(tc.swarm.path(catalogFile))
		if err := tc.folder.CheckAgainst(copied); !errors.Is(err, tc.want) {
			t.Errorf("%s: got %v, want %v", name, err, tc.want)
		}
	}
	padded := append(must(os.ReadFile(f.path(catalogFile))), ' ')
	if err := f.CheckAgainst(padded); err != nil {
		t.Errorf("the same catalogue in another envelope: %v", err)
	}
}

func TestPublishersAtOnceLoseNothing(t *testing.T) {
	f := newFolder(t)
	path := tiny(0).Write(t)
	var publishers sync.WaitGroup
	for i := range 8 {
		publishers.Go(func() { must(f.Publish(t.Context(), path, Options{Name: fmt.Sprint("model", i)})) })
	}
	publishers.Wait()
	if c := must(f.Catalog()); c.Version != 9 || len(c.Models) != 8 {
		t.Errorf("version %d lists %d models", c.Version, len(c.Models))
	}
}
