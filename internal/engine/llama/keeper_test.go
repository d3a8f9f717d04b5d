package llama

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// soundDisk is a cache in which every slice is present and intact. It records which slices are
// verified.
type soundDisk struct {
	engine.Cache
	modified map[int]time.Time
	read     []int
}

func (d *soundDisk) MaxAsk() int                           { return 1 }
func (d *soundDisk) Fits([]int) bool                       { return true }
func (d *soundDisk) Pin([]int) func()                      { return func() {} }
func (d *soundDisk) Modified(slice int) (time.Time, error) { return d.modified[slice], nil }

func (d *soundDisk) Verify(slice int) error {
	d.read = append(d.read, slice)
	return nil
}

func TestATurnWaitsOnlyForChangedFilesAndAShareOfTheOthers(t *testing.T) {
	const expertBytes = rereadBytesPerTurn / 2
	stack := gguf.Tensor{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{expertBytes, 1, 5}, Offset: expertBytes}
	model := gguf.Model{{Header: &gguf.Header{Tensors: []gguf.Tensor{stack}}, Size: 6 * expertBytes}}
	layout, err := manifest.LayOut(model, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		disk := &soundDisk{modified: make(map[int]time.Time)}
		k := newKeeper(disk, layout, slog.New(slog.DiscardHandler))
		turn := func(pause time.Duration, wantRead, wantLeft []int) {
			t.Helper()
			time.Sleep(pause)
			disk.read = nil
			left := k.finishTurn(t.Context(), time.Now(), []int{1, 2, 3, 4, 5}, nil)
			if !slices.Equal(disk.read, wantRead) || !slices.Equal(left, wantLeft) {
				t.Errorf("the turn read %v and left %v; want %v and %v", disk.read, left, wantRead, wantLeft)
			}
		}
		k.verifyAndRestore(t.Context(), []int{0, 1, 2, 3, 4, 5}, nil)
		turn(time.Second, []int{0, 1}, nil)
		disk.modified[0] = time.Now()
		turn(time.Second, []int{2, 3, 0}, nil)
		turn(2*rereadAfter, []int{4, 5}, []int{1, 0, 2, 3})
	})
}
