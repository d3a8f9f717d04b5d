package manifest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

// twoFiles returns the rules of a model with three layers, of which the middle one has no experts.
// The last layer has a tensor in each of the two files.
func twoFiles() rules {
	return rules{
		ChunkBytes: 3, DenseSliceBytes: 16, FileBytes: []int64{100, 50}, Experts: 4,
		Layers: [][]Extent{{{0, 10, 5}, {0, 30, 2}}, nil, {{0, 60, 10}, {1, 7, 1}}},
	}
}

func sampleManifest(tb testing.TB) *Manifest {
	tb.Helper()
	layout, err := newLayout(twoFiles())
	if err != nil {
		tb.Fatal(err)
	}
	hashes := make([]Hash, layout.Len())
	for i := range hashes {
		hashes[i] = Sum([]byte{byte(i % 10)})
	}
	m, err := New("sample", EngineLlama, layout, hashes)
	if err != nil {
		tb.Fatal(err)
	}
	return m
}

// checkTiling fails the test unless the slices cover every byte of every file exactly once.
func checkTiling(t *testing.T, l *Layout) {
	t.Helper()
	// starts maps each extent's file and offset to its length.
	starts := make(map[[2]int64]int64)
	var dense int64
	for i := range l.Len() {
		if got := totalLength(l.Extents(i)); got != int64(l.SliceBytes(i)) || got == 0 {
			t.Fatalf("slice %d has %d bytes in extents, and a size of %d", i, got, l.SliceBytes(i))
		}
		for _, e := range l.Extents(i) {
			at := [2]int64{int64(e.File), e.Offset}
			if starts[at] != 0 {
				t.Fatalf("%+v is in two slices", e)
			}
			starts[at] = e.Length
			offset, ok := l.DenseOffset(e)
			if ok != (i < l.Dense()) || (ok && offset != dense) {
				t.Fatalf("DenseOffset(%+v) = %d, %t in slice %d, after %d dense bytes", e, offset, ok, i, dense)
			}
			if ok && (l.DenseSliceAt(dense) != i || l.DenseSliceAt(dense+e.Length-1) != i) {
				t.Fatalf("%+v is not found in slice %d", e, i)
			}
			dense += e.Length
		}
	}
	for file, size := range l.FileBytes() {
		at := [2]int64{int64(file), 0}
		for length := starts[at]; length != 0; length = starts[at] {
			delete(starts, at)
			at[1] += length
		}
		if at[1] != size {
			t.Fatalf("file %d is covered up to %d of %d bytes", file, at[1], size)
		}
	}
	if len(starts) > 0 {
		t.Fatalf("stray extents: %v", starts)
	}
}

func TestLayout(t *testing.T) {
	m := sampleManifest(t)
	checkTiling(t, m.Layout)
	if m.DenseBytes() != 78 || m.Dense() != 5 || m.Len() != 13 || m.Layers() != 3 {
		t.Errorf("%d dense bytes in %d of %d slices, and %d layers", m.DenseBytes(), m.Dense(), m.Len(), m.Layers())
	}
	i, _ := m.Expert(2, 3)
	want := []Extent{{0, 90, 10}, {1, 10, 1}}
	if got := m.Extents(i); !slices.Equal(got, want) {
		t.Errorf("the last expert is at %v, want %v", got, want)
	}
	const wantText = "slice 12 (layer 2, expert 3)"
	if got := m.Describe(i); got != wantText {
		t.Errorf("got %q, want %q", got, wantText)
	}
	for _, absent := range [][2]int{{1, 0}, {3, 0}, {-1, 0}, {0, 4}, {0, -1}} {
		if _, ok := m.Expert(absent[0], absent[1]); ok {
			t.Errorf("found expert %v", absent)
		}
	}
}

func TestHeadersHaveSlicesOfTheirOwn(t *testing.T) {
	r := twoFiles()
	r.HeaderBytes = []int64{3, 7}
	l, err := newLayout(r)
	if err != nil {
		t.Fatal(err)
	}
	checkTiling(t, l)
	for file, length := range r.HeaderBytes {
		header := Extent{File: file, Length: length}
		offset, _ := l.DenseOffset(header)
		if got := l.Extents(l.DenseSliceAt(offset)); !slices.Equal(got, []Extent{header}) {
			t.Errorf("the header of file %d is in a slice of %v", file, got)
		}
	}
}

func TestLookupTablesAreCutIntoPages(t *testing.T) {
	r := twoFiles()
	r.Tables = []Table{{Extent: Extent{0, 40, 14}, PageBytes: 4}, {Extent: Extent{1, 20, 10}, PageBytes: 5}}
	l, err := newLayout(r)
	if err != nil {
		t.Fatal(err)
	}
	checkTiling(t, l)
	first, _ := l.Expert(0, 0)
	if first != l.Dense()+6 || l.TableBytes() != 24 || l.Layer(first-1) != -1 {
		t.Errorf("%d dense slices and %d bytes of tables come before slice %d", l.Dense(), l.TableBytes(), first)
	}
	table, _ := l.Table(r.Tables[1].Extent)
	if slice, within := table.Locate(7); !slices.Equal(l.Extents(slice), []Extent{{1, 25, 5}}) || within != 2 {
		t.Errorf("byte 7 of the second table is at %d in %v", within, l.Extents(slice))
	}
}

// TestAManifestWithoutHeaderLengthsIsCutAsOneRun parses a manifest in the older format, from before
// headers had slices of their own.
func TestAManifestWithoutHeaderLengthsIsCutAsOneRun(t *testing.T) {
	raw := []byte("kestrel manifest 1\n" + `{"name":"old","engine":"llama","chunk_bytes":4,"dense_slice_bytes":10,` +
		`"file_bytes":[45],"experts":2,"layers":[[{"file":0,"offset":15,"length":10}]]}` + "\n")
	raw = append(raw, make([]byte, 5*HashBytes)...)
	m, err := Parse(raw, Sum(raw))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range [][]Extent{{{0, 0, 10}}, {{0, 10, 5}, {0, 35, 5}}, {{0, 40, 5}}, {{0, 15, 10}}, {{0, 25, 10}}} {
		if got := m.Extents(i); !slices.Equal(got, want) {
			t.Errorf("slice %d is at %v, want %v", i, got, want)
		}
	}
}

func TestImpossibleLayoutsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*rules){
		"overlap":            func(r *rules) { r.Layers[0][1].Offset = 29 },
		"same tensor":        func(r *rules) { r.Layers[1] = r.Layers[0] },
		"past the end":       func(r *rules) { r.Layers[2][0].Offset = 61 },
		"no such file":       func(r *rules) { r.Layers[2][1].File = 2 },
		"overflow":           func(r *rules) { r.Layers[0][0].Length = 1 << 62 },
		"a long header":      func(r *rules) { r.HeaderBytes = []int64{11, 7} },
		"a negative header":  func(r *rules) { r.HeaderBytes = []int64{3, -1} },
		"too few headers":    func(r *rules) { r.HeaderBytes = []int64{3} },
		"a table on experts": func(r *rules) { r.Tables = []Table{{Extent: Extent{0, 35, 8}, PageBytes: 4}} },
		"a long table":       func(r *rules) { r.Tables = []Table{{Extent: Extent{1, 40, 11}, PageBytes: 4}} },
		"empty pages":        func(r *rules) { r.Tables = []Table{{Extent: Extent{1, 40, 8}}} },
		"no chunks":          func(r *rules) { r.ChunkBytes = 0 },
		"too many chunks":    func(r *rules) { r.DenseSliceBytes = 3*MaxChunks + 1 },
		"too many slices":    func(r *rules) { r.FileBytes[1] = 1 << 40 },
	} {
		r := twoFiles()
		spoil(&r)
		if _, err := newLayout(r); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestRefsFindsEqualSlices(t *testing.T) {
	m := sampleManifest(t)
	want := []Ref{m.Ref(1), m.Ref(11)}
	if got := m.Refs(m.Slice(1).Hash); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := m.Refs(Hash{}); got != nil {
		t.Errorf("found a foreign slice at %v", got)
	}
}

func TestParseRefusesAnyChange(t *testing.T) {
	m := sampleManifest(t)
	for i := range m.Raw() {
		raw := bytes.Clone(m.Raw())
		raw[i] ^= 1
		if _, err := Parse(raw, m.Hash()); !errors.Is(err, ErrMismatch) {
			t.Fatalf("with byte %d changed: %v", i, err)
		}
	}
}

func TestCheckName(t *testing.T) {
	for name, ok := range map[string]bool{
		"qwen3:30b-q4_K_M": true, "org/Model.v2": true,
		"": false, "-flag": false, "../up": false, "two words": false, "\x1b[2J": false,
	} {
		if err := CheckName(name); (err == nil) != ok {
			t.Errorf("CheckName(%q) = %v", name, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleManifest(f).Raw())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if m, err := Parse(raw, Sum(raw)); err == nil {
			checkTiling(t, m.Layout)
			if chunks := m.Slice(m.Len() - 1).Chunks(); chunks < 1 || chunks > MaxChunks {
				t.Fatalf("a slice has %d chunks", chunks)
			}
		}
	})
}
