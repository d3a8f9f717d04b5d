package census

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// bench is a census of one small model, with a clock and reports that a test sets.
type bench struct {
	*Census
	t     *testing.T
	model *manifest.Manifest
	file  *synth.File
	dirs  map[int]string
	quiet map[int]bool // donors that have reported nothing; the others report everything
	nowS  float64
}

func newBench(t *testing.T, holders ...int) *bench {
	b := &bench{t: t, dirs: map[int]string{}, quiet: map[int]bool{}}
	path := filepath.Join(t.TempDir(), "m.gguf")
	b.must(synth.Generate(path, synth.Spec{
		Name: "m", Layers: 1, Experts: 2, TopK: 1, SliceBytes: 3000, DenseBytes: 3000, Routing: synth.Routing{Topics: 1},
	}))
	folder, err := publish.Init(t.TempDir(), nil, nil)
	b.must(err)
	b.model, err = folder.Slice(t.Context(), path, publish.Options{ChunkBytes: 1000})
	b.must(err)
	b.file, err = synth.OpenFile(path)
	b.must(err)
	t.Cleanup(func() { b.file.Close() })

	reported := func(id int) func(manifest.Ref) bool { return func(manifest.Ref) bool { return !b.quiet[id] } }
	b.Census = New([]*manifest.Manifest{b.model}, reported, func() float64 { return b.nowS })
	for _, id := range holders {
		b.fill(id)
	}
	return b
}

func (b *bench) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// fill admits a donor with every slice on its disk.
func (b *bench) fill(id int) {
	b.dirs[id] = b.t.TempDir()
	for i := range b.model.Len() {
		data, err := b.file.Read(b.t.Context(), i, nil)
		b.must(err)
		b.must(os.WriteFile(b.path(id, i), data, 0o600))
	}
	b.Admit(id, b.dirs[id])
}

func (b *bench) path(id, slice int) string {
	return store.FileOf(b.dirs[id], b.model.Slice(slice)).Path
}

func (b *bench) wantLeast(want int) {
	b.t.Helper()
	b.Sweep()
	if got, _ := b.Copies(0); got != want {
		b.t.Fatalf("the least copies are %d, want %d", got, want)
	}
}

func TestFalseCopiesAreCaught(t *testing.T) {
	for name, plant := range map[string]func(*bench){
		"reported, but not on disk": func(b *bench) { b.must(os.Remove(b.path(3, 1))) },
		"on disk, but not reported": func(b *bench) { b.quiet[3] = true },
		"the right name on zeros":   func(b *bench) { b.must(os.WriteFile(b.path(3, 1), make([]byte, 3000), 0o600)) },
		"cut short":                 func(b *bench) { b.must(os.Truncate(b.path(3, 1), 2999)) },
		"another slice's bytes":     func(b *bench) { b.must(os.Rename(b.path(3, 2), b.path(3, 1))) },
		"on a paused donor":         func(b *bench) { b.Suspend(3) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1, 2, 3)
			plant(b)
			b.Sweep()
			if got := b.copies[1]; got != 2 {
				t.Errorf("counted %d copies, want 2", got)
			}
		})
	}
}

func TestRotIsSeenOnceDoubted(t *testing.T) {
	b := newBench(t, 1, 2, 3)
	b.wantLeast(3)
	good, err := os.ReadFile(b.path(2, 0))
	b.must(err)
	b.must(os.WriteFile(b.path(2, 0), make([]byte, len(good)), 0o600))
	b.Doubt(2)
	b.wantLeast(2)
	b.must(os.WriteFile(b.path(2, 0), good, 0o600))
	b.wantLeast(3)
}

func TestRepairTimes(t *testing.T) {
	b := newBench(t, 1, 2, 3, 4)
	b.wantLeast(4)

	b.nowS = 10
	b.Lose(4) // three are left, so there is nothing to repair
	b.nowS = 20
	b.Lose(2, 3)
	b.nowS = 30
	b.fill(5)
	b.quiet[6] = true
	b.fill(6)
	b.wantLeast(2)
	if !b.Repairing() {
		t.Fatal("an unreported copy ended the repair")
	}
	b.nowS = 45
	b.quiet[6] = false
	b.wantLeast(3)
	b.nowS = 50
	b.Lose(1) // and this is never made good

	repairs, least := b.Repairs()
	for i, want := range []float64{0, 25, math.Inf(1)} {
		if repairs[i].TookS != want {
			t.Errorf("repair %d took %v s, want %v", i, repairs[i].TookS, want)
		}
	}
	if least != 1 {
		t.Errorf("the least copies were %d, want 1", least)
	}
}
