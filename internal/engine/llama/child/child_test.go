//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"bytes"
	"errors"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/ebitengine/purego"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// testArena returns an arena with room for two experts, which records its fetches in asks. Slice 0
// is dense, and slices 1 to 4 are experts, each filled with its own number.
func testArena(t *testing.T, asks *[][]int) *arena {
	h := &gguf.Header{Tensors: []gguf.Tensor{{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{100, 1, 4}, Offset: 8}}}
	layout, err := manifest.LayOut(gguf.Model{{Header: h, Size: 408}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	a, err := newArena(layout, func(ask []int, take func(int, reader) error) error {
		*asks = append(*asks, ask)
		for _, slice := range ask {
			read := func(buf []byte) error {
				copy(buf, bytes.Repeat([]byte{byte(slice)}, len(buf)))
				return nil
			}
			if err := take(slice, read); err != nil {
				return err
			}
		}
		return nil
	}, 0)
	if err != nil {
		t.Fatal(err)
	}
	a.spareBytes = func() int64 { return 1 << 30 }
	a.budgetBytes = 2 * int64(len(a.place(1)))
	return a
}

// readable returns the first byte of each expert whose memory can be read without a fault.
func readable(a *arena) (firsts []byte) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for slice := 1; slice < a.layout.Len(); slice++ {
		func() {
			defer func() { recover() }()
			first := a.place(slice)[0]
			firsts = append(firsts, first)
		}()
	}
	return firsts
}

func TestAbsentExpertsAreUnreadableNotZero(t *testing.T) {
	a := testArena(t, new([][]int))
	for _, step := range []struct {
		ensure []int
		want   []byte
	}{
		{nil, nil},
		{[]int{1, 2}, []byte{1, 2}},
		{[]int{1}, []byte{1, 2}},
		// The least used expert is evicted.
		{[]int{3}, []byte{1, 3}},
		// The experts of one call may exceed the budget.
		{[]int{1, 2, 4}, []byte{1, 2, 4}},
		{[]int{3}, []byte{1, 3}},
	} {
		if err := a.ensure(step.ensure); err != nil {
			t.Fatal(err)
		}
		if got := readable(a); !bytes.Equal(got, step.want) {
			t.Fatalf("after %v, experts %v are readable; want %v", step.ensure, got, step.want)
		}
	}
}

// TestAnArenaTooSmallForOneTokenKeepsTheMostUsedExpert covers the case in which evicting the least
// recently used expert would fail, because that is always the one needed next.
func TestAnArenaTooSmallForOneTokenKeepsTheMostUsedExpert(t *testing.T) {
	var asks [][]int
	a := testArena(t, &asks)
	pass := func(picks ...int) {
		a.passes++
		for _, slice := range picks {
			a.ensure([]int{slice})
		}
	}
	// The most used expert changes halfway, as when a chat changes topic.
	for _, popular := range []int{1, 4} {
		other := 5 - popular
		for range 2 * halfLifePasses {
			asks = nil
			pass(popular, 2, 3)
			pass(popular, other, 2)
			pass(popular, 3, other)
		}
		if fetched := slices.Concat(asks...); slices.Contains(fetched, popular) {
			t.Errorf("expert %d is in every pass, but the last three fetched %v", popular, fetched)
		}
	}
}

func TestABatchOfAPromptFindsWhatTheLastOneLeft(t *testing.T) {
	var asks [][]int
	a := testArena(t, &asks)
	for range 3 {
		asks = nil
		a.passes++
		for slice := 1; slice <= 4; slice++ {
			a.ensure([]int{slice})
		}
	}
	if len(asks) == 4 {
		t.Errorf("with room for two experts of four, a batch fetched %v", asks)
	}
}

func TestAFetchThatFailsLeavesNothingUnverifiedReadable(t *testing.T) {
	a := testArena(t, new([][]int))
	a.ensure([]int{1, 2})
	a.fetch = func(ask []int, take func(int, reader) error) error {
		// The first slice fails its verification, and the second is never delivered.
		return take(ask[0], func([]byte) error { return manifest.ErrMismatch })
	}
	if err := a.ensure([]int{3, 4}); err == nil || readable(a) != nil {
		t.Errorf("after %v, experts beginning with %v are readable", err, readable(a))
	}
}

func TestTheArenaGivesWayToOtherPrograms(t *testing.T) {
	a := testArena(t, new([][]int))
	a.budgetBytes = 1 << 30
	a.ensure([]int{1, 2, 3})
	a.spareBytes = func() int64 { return 0 }
	a.ensure([]int{4})
	if !bytes.Equal(readable(a), []byte{1, 2, 4}) {
		t.Errorf("with no memory to spare, experts %v are readable", readable(a))
	}
	a.spareBytes = func() int64 { return -1 }
	a.shrinkUnderPressure()
	if !bytes.Equal(readable(a), []byte{1, 2}) {
		t.Errorf("with memory short, experts %v are readable", readable(a))
	}
}

func TestTheArenaGivesWayInAReplyThatMissesNothing(t *testing.T) {
	a := testArena(t, new([][]int))
	a.ensure([]int{1, 2})
	a.spareBytes = func() int64 { return -1 }
	time.Sleep(pressureInterval)
	a.ensure([]int{2})
	if !bytes.Equal(readable(a), []byte{2}) {
		t.Errorf("with memory short, experts %v are readable", readable(a))
	}
}

func TestTheArenaGivesWayDuringADownload(t *testing.T) {
	a := testArena(t, new([][]int))
	a.budgetBytes = 1 << 30
	a.ensure([]int{1, 2})
	p := &parent{model: &model{experts: &experts{arena: a}}}
	fetch := a.fetch
	a.fetch = func(ask []int, take func(int, reader) error) error {
		synctest.Test(t, func(*testing.T) {
			p.command = &command{supplies: make(chan ipc.Supply, 1)}
			a.spareBytes = func() int64 { return -1 }
			time.AfterFunc(time.Minute, func() { p.command.supplies <- ipc.Supply{} })
			p.supply()
		})
		return fetch(ask, take)
	}
	a.ensure([]int{2, 3})
	if !bytes.Equal(readable(a), []byte{2, 3}) {
		t.Errorf("with memory short, experts %v are readable", readable(a))
	}
}

func TestGate(t *testing.T) {
	const other, mulMatID = 1, 2
	var asks [][]int
	a := testArena(t, &asks)
	stacked := &tensor{dims: [4]int64{2: 4}}
	// Each token has two picks, at the start of a row of three numbers, as in a view of a wider
	// tensor.
	tables := make(map[*tensor][]int32)
	picked := func(rows ...int32) *tensor {
		picks := &tensor{dims: [4]int64{2, int64(len(rows) / 3)}, strides: [4]int64{4, 12}}
		tables[picks] = rows
		return picks
	}
	e := &experts{
		layout: a.layout, arena: a, used: new(usage), cancelled: func() bool { return false },
		mulMatID: mulMatID, stacks: map[*tensor]*stack{stacked: {tensor: stacked, inArena: new(tensor)}},
		lib: &library{tensorGet: func(t *tensor, to *byte, _, size int64) {
			copy(unsafe.Slice((*int32)(unsafe.Pointer(to)), size/4), tables[t])
		}},
	}
	node := func(op int32, sources ...*tensor) *tensor {
		n := &tensor{op: op, flags: flagCompute}
		copy(n.sources[:], sources)
		return n
	}
	picks := picked(2, 0, 3, 0, -1, 3)
	plain := node(other)
	multiply := func() *tensor { return node(mulMatID, stacked, plain, picks) }

	for _, test := range []struct {
		name  string
		nodes []*tensor
		// parts holds the number of nodes in each part that is computed. It is nil if the graph
		// must be refused.
		parts []int32
		asks  [][]int
	}{
		{"one ask for all tokens and matrices", []*tensor{plain, plain, multiply(), multiply(), plain}, []int32{2, 3}, [][]int{{1, 3}}},
		{"a second router", []*tensor{plain, multiply(), node(mulMatID, stacked, plain, picked(1, 2, 3))}, []int32{1, 1, 1}, [][]int{{2}}},
		{"a view of the experts", []*tensor{node(other, stacked)}, nil, nil},
		{"experts as activations", []*tensor{node(mulMatID, plain, stacked, picks)}, nil, nil},
		{"no such expert", []*tensor{node(mulMatID, stacked, plain, picked(0, 4, 0))}, nil, nil},
	} {
		var parts []int32
		g := &cpuGate{experts: e, freeCores: func() {}, compute: func(_ *backend, part *graph) int32 {
			parts = append(parts, part.nodeCount)
			return statusSuccess
		}}
		asks = nil
		err := g.pass(nil, new(graph).part(test.nodes))
		if (err != nil) != (test.parts == nil) || !slices.Equal(parts, test.parts) || !reflect.DeepEqual(asks, test.asks) {
			t.Errorf("%s: computed parts of %v nodes, asked for %v, and failed with %v", test.name, parts, asks, err)
		}
	}
}

func TestOnlyAPromptIsCancelledAtAGate(t *testing.T) {
	a := testArena(t, new([][]int))
	e := &experts{
		layout: a.layout, arena: a, used: new(usage), cancelled: func() bool { return true },
		lib: &library{tensorGet: func(*tensor, *byte, int64, int64) {}},
	}
	for tokens, want := range map[int64]error{1: nil, smallBatchTokens: errCancelled, largeBatchTokens: errCancelled} {
		picks := new(tensor)
		picks.reshape(2, tokens)
		if _, err := e.loadPicked(routing{picks: picks}, func() {}); !errors.Is(err, want) {
			t.Errorf("a batch of %d tokens gave %v, want %v", tokens, err, want)
		}
	}
}

func TestSplitIntoBatches(t *testing.T) {
	for name, test := range map[string]struct {
		// messages holds the length of each message, in tokens.
		messages  []int
		minTokens int
		want      []int
	}{
		"short messages are joined": {[]int{6, 34, 11, 600, 49}, 32, []int{40, 512, 99, 49}},
		"a long one ends its batch": {[]int{600, 10, 10}, 384, []int{512, 88, 20}},
		"a short one need not":      {[]int{300, 300, 10}, 384, []int{512, 98}},
	} {
		var prompt []token
		for _, length := range test.messages {
			prompt = append(append(prompt, make([]token, length-1)...), 1)
		}
		var sizes []int
		for _, b := range (cuts{512, 512, test.minTokens, func(t token) bool { return t == 1 }}).split(prompt) {
			sizes = append(sizes, len(b))
		}
		if !slices.Equal(sizes, test.want) {
			t.Errorf("%s: got batches of %v, want %v", name, sizes, test.want)
		}
	}
}

// TestOurMirrorsMatchTheLibrary checks that the Go copies of llama.cpp's structures have the right
// layout, as openLibrary does. It is the first test to fail when a new version of llama.cpp changes them.
func TestOurMirrorsMatchTheLibrary(t *testing.T) {
	dir, err := libs.Find("")
	if err != nil {
		t.Fatal(err)
	}
	l, err := openLibrary(dir, true)
	if err != nil {
		t.Fatal(err)
	}
	var blockElements, blockBytes func(gguf.Type) int64
	for name, function := range map[string]any{"ggml_blck_size": &blockElements, "ggml_type_size": &blockBytes} {
		address, _ := l.find(name)
		purego.RegisterFunc(function, address)
	}
	const typeCount = 44
	for kind := range gguf.Type(typeCount) {
		if elements, size := kind.Block(); elements != blockElements(kind) || size != blockBytes(kind) {
			t.Errorf("%v has %d elements in %d bytes, but in ggml %d in %d", kind, elements, size, blockElements(kind), blockBytes(kind))
		}
	}
}

func TestTheArenaMakesRoomForALargeAllocation(t *testing.T) {
	a := testArena(t, new([][]int))
	a.ensure([]int{1, 2})
	a.freeUp(a.spareBytes() + 1)
	if !bytes.Equal(readable(a), []byte{1}) {
		t.Errorf("experts %v are readable", readable(a))
	}
}
