package llama

import (
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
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
			left, _ := k.finishTurn(t.Context(), time.Now(), []int{1, 2, 3, 4, 5}, nil)
			if !slices.Equal(disk.read, wantRead) || !slices.Equal(left, wantLeft) {
				t.Errorf("the turn read %v and left %v; want %v and %v", disk.read, left, wantRead, wantLeft)
			}
		}
		k.verifyAndRestore(t.Context(), []int{0, 1, 2, 3, 4, 5}, nil)
		turn(time.Second, []int{0, 1}, []int{2, 3, 4, 5})
		disk.modified[0] = time.Now()
		turn(time.Second, []int{0, 2, 3}, []int{4, 5, 1})
		turn(20*time.Minute, []int{4, 5}, []int{1, 0, 2, 3})
	})
}

// lossyDisk is a cache that has lost every expert. Each takes a while to fetch.
type lossyDisk struct {
	soundDisk
	present map[int]bool
	// fullUntil is when the disk has room again.
	fullUntil time.Time
}

func (d *lossyDisk) FitsNow([]int) bool   { return !time.Now().Before(d.fullUntil) }
func (d *lossyDisk) Ready(all []int) bool { return d.present[all[0]] }

func (d *lossyDisk) Verify(slice int) error {
	if !d.present[slice] {
		return fs.ErrNotExist
	}
	return nil
}

func (d *lossyDisk) Restore(slice int, _ []byte) error {
	d.present[slice] = true
	return nil
}

func (d *lossyDisk) Refetch(ctx context.Context, all []int) error {
	if !ctxtime.Sleep(ctx, 10*time.Second) {
		return ctx.Err()
	}
	return d.Restore(all[0], nil)
}

func (d *lossyDisk) RefetchPromptly(ctx context.Context, all []int) error { return d.Refetch(ctx, all) }

func TestATurnIsKeptHoweverLongThatTakes(t *testing.T) {
	stack := gguf.Tensor{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{8, 1, 5}, Offset: 8}
	layout, err := manifest.LayOut(gguf.Model{{Header: &gguf.Header{Tensors: []gguf.Tensor{stack}}, Size: 48}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	inMemory := func(context.Context, int) ([]byte, error) { return nil, nil }
	notInMemory := func(context.Context, int) ([]byte, error) { return nil, fs.ErrNotExist }
	for name, c := range map[string]struct {
		recall  recaller
		fullFor time.Duration
		later   func(ctx context.Context, k *keeper, left []int)
	}{
		"the link is slow": {recall: notInMemory},
		"room comes back between turns": {inMemory, time.Hour, func(ctx context.Context, k *keeper, left []int) {
			k.scrub(ctx, left, inMemory)
		}},
		"room comes back before the exit": {inMemory, time.Hour, func(_ context.Context, k *keeper, _ []int) {
			time.Sleep(time.Hour)
			k.close(inMemory)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := &lossyDisk{present: map[int]bool{0: true}, fullUntil: time.Now().Add(c.fullFor)}
				k := newKeeper(disk, layout, slog.New(slog.DiscardHandler))
				left, err := k.finishTurn(t.Context(), time.Now(), []int{1, 2, 3, 4, 5}, c.recall)
				if (err != nil) != (c.later != nil) {
					t.Fatalf("the turn ended with the error %v", err)
				}
				if c.later != nil {
					c.later(t.Context(), k, left)
				}
				if len(disk.present) != layout.Len() {
					t.Errorf("the disk has only the slices %v", disk.present)
				}
			})
		})
	}
}

// rottingDisk is a cache that has every slice, some of them with damage that shows only when they are read.
type rottingDisk struct {
	soundDisk
	rotten map[int]bool
}

func (d *rottingDisk) FitsNow([]int) bool { return true }
func (d *rottingDisk) Ready([]int) bool   { return true }

func (d *rottingDisk) Verify(slice int) error {
	if d.rotten[slice] {
		return fs.ErrInvalid
	}
	return nil
}

func (d *rottingDisk) Restore(slice int, _ []byte) error {
	delete(d.rotten, slice)
	return nil
}

func TestSilentRotIsMendedForEveryTurnAndUpToTheExit(t *testing.T) {
	const expertBytes = rereadBytesPerTurn / 2
	stack := gguf.Tensor{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{expertBytes, 1, 5}, Offset: expertBytes}
	layout, err := manifest.LayOut(gguf.Model{{Header: &gguf.Header{Tensors: []gguf.Tensor{stack}}, Size: 6 * expertBytes}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	inMemory := func(context.Context, int) ([]byte, error) { return nil, nil }
	synctest.Test(t, func(t *testing.T) {
		disk := &rottingDisk{rotten: make(map[int]bool)}
		k := newKeeper(disk, layout, slog.New(slog.DiscardHandler))
		turn := func(used ...int) []int {
			time.Sleep(time.Second)
			began := time.Now()
			time.Sleep(time.Second)
			left, _ := k.finishTurn(t.Context(), began, used, inMemory)
			return left
		}
		k.verifyAndRestore(t.Context(), []int{0, 1, 2, 3, 4, 5}, nil)
		disk.rotten[4] = true
		// The second turn comes before the first one's files have been read.
		turn(1, 2, 3, 4)
		k.scrub(t.Context(), turn(5), inMemory)
		if len(disk.rotten) > 0 {
			t.Errorf("between turns, it left %v rotten", disk.rotten)
		}

		disk.rotten = map[int]bool{0: true, 1: true, 5: true}
		k.close(inMemory)
		if len(disk.rotten) > 0 {
			t.Errorf("at the exit, it left %v rotten", disk.rotten)
		}
	})
}

// sharedDisk is a cache too small for a turn, whose experts another chat evicts just as the turn ends.
type sharedDisk struct{ lossyDisk }

func (*sharedDisk) Fits([]int) bool    { return false }
func (*sharedDisk) FitsNow([]int) bool { return false }
func (*sharedDisk) Ready([]int) bool   { return true }

func TestATurnThatCannotFitHasNoNoticeOfItsEvictedExperts(t *testing.T) {
	stack := gguf.Tensor{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{8, 1, 2}, Offset: 8}
	layout, err := manifest.LayOut(gguf.Model{{Header: &gguf.Header{Tensors: []gguf.Tensor{stack}}, Size: 24}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, hasDense := range []bool{true, false} {
		k := newKeeper(&sharedDisk{lossyDisk{present: map[int]bool{0: hasDense}}}, layout, slog.New(slog.DiscardHandler))
		if left, err := k.finishTurn(t.Context(), time.Now(), []int{1, 2}, nil); (err == nil) != hasDense || (len(left) == 0) != hasDense {
			t.Errorf("with the dense weights there: %v, it left %v, with the error %v", hasDense, left, err)
		}
	}
}
