package manifest

import (
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// These constants decide the size of a lookup table's pages. Each token reads a few rows at
// effectively random positions, so the more pages a table has, the smaller the part of it that a
// chat fetches. But each page is a slice that trackers and donors must keep track of. The limit of
// maxTablePages keeps the largest models within the 100,000 slices that trackers are designed for.
const (
	maxTablePages = 1 << 16
	minPageBytes  = 32 << 10
)

// Table is a lookup table, which is cut into pages of whole rows. Each page is a slice.
type Table struct {
	Extent
	// PageBytes is the size of each page. The last page may be shorter.
	PageBytes int64 `json:"page_bytes"`

	firstSlice int
}

// newTable chooses the page size for a tensor that is a lookup table.
func newTable(file int, t gguf.Tensor) Table {
	rows := t.Dims[1]
	rowBytes := t.Bytes() / rows
	pageRows := max(divideUp(rows, maxTablePages), divideUp(minPageBytes, rowBytes))
	return Table{Extent: Extent{File: file, Offset: t.Offset, Length: t.Bytes()}, PageBytes: pageRows * rowBytes}
}

func divideUp(n, unit int64) int64 { return (n + unit - 1) / unit }

// check returns an error if the table does not lie inside its file, or if its pages are too large
// or too many to be slices.
func (t Table) check(r rules) error {
	fileExists := t.File >= 0 && t.File < len(r.FileBytes)
	beginsInFile := fileExists && t.Offset >= 0 && t.Offset <= r.FileBytes[t.File]
	inFile := beginsInFile && t.Length > 0 && t.Length <= r.FileBytes[t.File]-t.Offset
	if !inFile {
		return errors.New("the model's layout puts a lookup table outside the bounds of its file")
	}
	pageFitsSlice := t.PageBytes >= 1 && t.PageBytes <= r.maxSliceBytes()
	if !pageFitsSlice || divideUp(t.Length, t.PageBytes) > MaxSlices {
		return fmt.Errorf("a lookup table of %d bytes cannot be cut into pages of %d bytes: they would be too large for a slice, or too many", t.Length, t.PageBytes)
	}
	return nil
}

func (t Table) pages() int { return int(divideUp(t.Length, t.PageBytes)) }

// Locate returns the slice that has the table's byte at offset, and where in the slice that byte is.
func (t Table) Locate(offset int64) (slice int, within int64) {
	return t.firstSlice + int(offset/t.PageBytes), offset % t.PageBytes
}

// SliceExtent returns where a slice lies in the model's files. The slice must be one of this
// table's pages.
func (t Table) SliceExtent(slice int) Extent {
	start := int64(slice-t.firstSlice) * t.PageBytes
	return Extent{File: t.File, Offset: t.Offset + start, Length: min(t.PageBytes, t.Length-start)}
}

// numberPages assigns slice indexes to the pages of the lookup tables, starting just after the
// dense slices.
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

// Table returns the lookup table that occupies exactly the given range of a file, if there is one.
func (l *Layout) Table(e Extent) (Table, bool) {
	for _, t := range l.tables {
		if t.Extent == e {
			return t, true
		}
	}
	return Table{}, false
}

// pageExtent returns where slice i lies in the model's files. The slice must be a page of a lookup
// table.
func (l *Layout) pageExtent(i int) Extent {
	t := l.tables[0]
	for _, later := range l.tables {
		if later.firstSlice <= i {
			t = later
		}
	}
	return t.SliceExtent(i)
}
