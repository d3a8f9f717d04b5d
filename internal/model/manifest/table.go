package manifest

import (
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// A token reads a few rows of a lookup table, at places that a hash scatters. So the share of a table
// that a chat fetches depends only on the number of its pages. More pages cost every tracker and donor
// more slices, and this many keep the largest models within the 100,000 that trackers are planned for.
const (
	maxTablePages = 1 << 16
	minPageBytes  = 32 << 10
)

// Table is a lookup table, which is cut into pages of whole rows. Each page is a slice.
type Table struct {
	Extent
	// PageBytes is the size of every page but the last.
	PageBytes int64 `json:"page_bytes"`

	firstSlice int
}

// newTable cuts a tensor into pages.
func newTable(file int, t gguf.Tensor) Table {
	rows := t.Dims[1]
	rowBytes := t.Bytes() / rows
	pageRows := max(divideUp(rows, maxTablePages), divideUp(minPageBytes, rowBytes))
	return Table{Extent: Extent{File: file, Offset: t.Offset, Length: t.Bytes()}, PageBytes: pageRows * rowBytes}
}

func divideUp(n, unit int64) int64 { return (n + unit - 1) / unit }

// check refuses a table that does not lie in its file, or whose pages could not be slices.
func (t Table) check(r rules) error {
	inFile := t.File >= 0 && t.File < len(r.FileBytes) && t.Offset >= 0 && t.Offset <= r.FileBytes[t.File] &&
		t.Length > 0 && t.Length <= r.FileBytes[t.File]-t.Offset
	if !inFile {
		return errors.New("a lookup table lies outside its file")
	}
	if t.PageBytes < 1 || t.PageBytes > r.maxSliceBytes() || divideUp(t.Length, t.PageBytes) > MaxSlices {
		return fmt.Errorf("a lookup table of %d bytes cannot have pages of %d", t.Length, t.PageBytes)
	}
	return nil
}

func (t Table) pages() int { return int(divideUp(t.Length, t.PageBytes)) }

// Locate returns the slice that has the table's byte at offset, and where in the slice that byte is.
func (t Table) Locate(offset int64) (slice int, within int64) {
	return t.firstSlice + int(offset/t.PageBytes), offset % t.PageBytes
}

// SliceExtent returns where a slice lies, which must be one of the table's pages.
func (t Table) SliceExtent(slice int) Extent {
	start := int64(slice-t.firstSlice) * t.PageBytes
	return Extent{File: t.File, Offset: t.Offset + start, Length: min(t.PageBytes, t.Length-start)}
}

// numberPages gives the tables' pages their slices, which follow the dense ones.
func (l *Layout) numberPages() {
	l.firstExpert = l.dense
	for _, t := range l.rules.Tables {
		t.firstSlice = l.firstExpert
		l.tables = append(l.tables, t)
		l.firstExpert += t.pages()
	}
}

// IsPage reports whether slice i is a page of a lookup table.
func (l *Layout) IsPage(i int) bool { return l.dense <= i && i < l.firstExpert }

// TableBytes returns the size of the lookup tables together.
func (l *Layout) TableBytes() (n int64) {
	for _, t := range l.tables {
		n += t.Length
	}
	return n
}

// Table returns the lookup table that fills a range of a file, if that range is paged.
func (l *Layout) Table(e Extent) (Table, bool) {
	for _, t := range l.tables {
		if t.Extent == e {
			return t, true
		}
	}
	return Table{}, false
}

// pageExtent returns where slice i lies, which must be a page.
func (l *Layout) pageExtent(i int) Extent {
	t := l.tables[0]
	for _, later := range l.tables {
		if later.firstSlice <= i {
			t = later
		}
	}
	return t.SliceExtent(i)
}
