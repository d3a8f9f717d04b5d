//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A table is a lookup table that stays on disk. The tensor that llama.cpp knows points at
// unreadable memory. For each lookup, the gate reads the rows that are needed into a small tensor,
// and makes the lookup read that instead.
type table struct {
	*tensor
	lib   *library
	pages manifest.Table
	fetch fetcher
	used  *usage

	// gathered is a small tensor that holds just the rows needed, and takes the whole table's place
	// in a lookup. The tensor ordinals takes the place of the list of row numbers, and holds 0, 1,
	// 2 and so on.
	gathered, ordinals *tensor
	// gatheredBytes is the memory behind the gathered tensor, and counting is the memory behind
	// ordinals.
	gatheredBytes []byte
	counting      []int32
}

func newTable(l *library, t *tensor, pages manifest.Table, fetch fetcher, used *usage) (*table, error) {
	if pages.PageBytes%t.strides[1] != 0 || l.tensorBytes(t) > pages.Length {
		return nil, errLayoutMismatch
	}
	return &table{tensor: t, lib: l, pages: pages, fetch: fetch, used: used, gathered: keep(l, tensor{}), ordinals: keep(l, tensor{})}, nil
}

// isReadBy reports whether a graph's node looks up a list of the table's rows. It returns an error
// if the node uses the table in any other way, because it is then unknown which rows the node would
// read.
func (t *table) isReadBy(node *tensor, getRows int32) (bool, error) {
	if !slices.Contains(node.sources[:], t.tensor) {
		return false, nil
	}
	isLookup := node.op == getRows && node.sources[0] == t.tensor && node.sources[1].isList()
	if !isLookup {
		return false, fmt.Errorf("kestrel cannot run this architecture, because it cannot tell which rows of a lookup table to fetch: the operation %v reads the table %v without a list of rows", node, t.tensor)
	}
	return node.flags&flagCompute != 0, nil
}

// gather fetches the rows whose numbers are in list, a tensor that must have been computed. It
// stores them in that order in t.gathered, where t.ordinals selects each in turn.
func (t *table) gather(list *tensor) error {
	rows := make([]int32, list.dims[0])
	t.lib.tensorGet(list, (*byte)(unsafe.Pointer(&rows[0])), 0, 4*int64(len(rows)))

	// Other chats may use the table while this one waits for a page.
	gatheredBytes, err := t.read(rows)
	if err == nil {
		t.prepare(list, gatheredBytes)
	}
	return err
}

// maxViewRows limits the rows that a view of a table may cover, since they are all fetched.
const maxViewRows = 1024

// viewed fetches the bytes that a view of the table covers.
func (t *table) viewed(view *tensor) ([]byte, error) {
	rowBytes := t.strides[1]
	start := int64(view.viewOffset)
	end := start + t.lib.tensorBytes(view)
	if end-start > maxViewRows*rowBytes {
		return nil, fmt.Errorf("kestrel cannot run this architecture, because the operation %v reads too much of the lookup table %v", view, t.tensor)
	}
	var rows []int32
	for row := start / rowBytes; row*rowBytes < end; row++ {
		rows = append(rows, int32(row))
	}
	data, err := t.read(rows)
	if err != nil {
		return nil, err
	}
	return data[start%rowBytes:], nil
}

// read fetches some rows, and returns them in that order.
func (t *table) read(rows []int32) ([]byte, error) {
	// A piece says where one row of the lookup table lies in its page, and where in the gathered
	// rows to copy it.
	type piece struct{ from, to int64 }
	rowBytes := t.strides[1]
	bySlice := make(map[int][]piece)
	for n, row := range rows {
		if row < 0 || int64(row) >= t.dims[1] {
			return nil, fmt.Errorf("the model looked up row %d of %v, which does not exist", row, t.tensor)
		}
		slice, offset := t.pages.Locate(int64(row) * rowBytes)
		bySlice[slice] = append(bySlice[slice], piece{from: offset, to: int64(n) * rowBytes})
	}
	gatheredBytes := make([]byte, int64(len(rows))*rowBytes)
	wanted := slices.Sorted(maps.Keys(bySlice))
	t.used.add(wanted)
	return gatheredBytes, t.fetch(wanted, func(slice int, read reader) error {
		page := make([]byte, t.pages.SliceExtent(slice).Length)
		if err := read(page); err != nil {
			return err
		}
		for _, p := range bySlice[slice] {
			copy(gatheredBytes[p.to:], page[p.from:][:rowBytes])
		}
		return nil
	})
}

// prepare sizes the gathered and ordinals tensors for a list of rows.
func (t *table) prepare(list *tensor, gatheredBytes []byte) {
	count := list.dims[0]
	t.gatheredBytes = gatheredBytes
	*t.gathered = *t.tensor
	t.gathered.data = addressOf(t.gatheredBytes)
	t.gathered.dims[1] = count
	t.gathered.strides[2] = count * t.strides[1]
	t.gathered.strides[3] = t.gathered.strides[2]

	for n := len(t.counting); n < int(count); n++ {
		t.counting = append(t.counting, int32(n))
	}
	*t.ordinals = *list
	t.ordinals.data = uintptr(unsafe.Pointer(&t.counting[0]))
}
