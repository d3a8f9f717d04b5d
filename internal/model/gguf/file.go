package gguf

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"strings"
)

// When a model is split over several files, each file's metadata has these keys.
const (
	// KeySplitIndex is the key for the file's position among the model's files, counting from zero.
	KeySplitIndex = "split.no"
	KeySplitCount = "split.count"
	// keySplitTensors is the key for the number of tensors in all of the model's files.
	keySplitTensors = "split.tensors.count"
)

// Source gives access to the bytes of a file, which may be on a disk or on a web server.
type Source interface {
	io.ReaderAt
	io.Closer
	Name() string
	Size() int64
	// CheckUnchanged returns an error if the file has been modified or replaced since it was
	// opened. If conclusive is false, the source could not tell for sure, so a change may have gone
	// unnoticed.
	CheckUnchanged() (conclusive bool, err error)
}

// File is an open GGUF file, whose header has been read. Unless it comes from OpenWhatThereIs, its
// length has been checked to cover all of its tensors.
type File struct {
	Source
	*Header
	Size int64
}

// headerReadBytes is the most of a header that is read at once. It is large because each read from
// a web server costs a round trip.
const headerReadBytes = 1 << 20

// Open opens one file and reads its header.
func Open(path string) (*File, error) { return openWith(path, openLocal) }

func openWith(name string, open func(string) (Source, error)) (*File, error) {
	f, err := openUnfinished(name, open)
	if err == nil && f.Size < f.End() {
		f.Close()
		return nil, fmt.Errorf("%s: %w", name,
			malformed("the file has only %d of the %d bytes that its header describes; is its download unfinished?", f.Size, f.End()))
	}
	return f, err
}

// openUnfinished opens a file that may end before its tensors do.
func openUnfinished(name string, open func(string) (Source, error)) (*File, error) {
	source, err := open(name)
	if err != nil {
		return nil, err
	}
	size := source.Size()
	h, err := Read(bufio.NewReaderSize(io.NewSectionReader(source, 0, size), int(min(size/16, headerReadBytes))))
	if err != nil {
		source.Close()
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return &File{Source: source, Header: h, Size: size}, nil
}

// Model holds the open files of one model, in order. The first file has the model's metadata.
type Model []*File

// AsOpened describes each file as it was when it was opened, with nil for one that is not on a local disk.
func (m Model) AsOpened() []fs.FileInfo {
	infos := make([]fs.FileInfo, len(m))
	for i, f := range m {
		if local, ok := f.Source.(localFile); ok {
			infos[i] = local.opened
		}
	}
	return infos
}

// OpenModel opens all of a model's files, given the path of any one of them.
func OpenModel(path string) (Model, error) { return OpenModelWith(path, openLocal) }

// OpenModelWith is like OpenModel, but calls open to open each file, so the files need not be on a
// local disk.
func OpenModelWith(name string, open func(name string) (Source, error)) (Model, error) {
	given, err := openWith(name, open)
	if err != nil {
		return nil, err
	}
	index, count := given.split()
	if count <= 1 {
		return Model{given}, nil
	}
	given.Close()
	names, err := PartNames(name, index, count)
	if err != nil {
		return nil, err
	}
	var model Model
	for i, name := range names {
		part, err := openWith(name, open)
		if err == nil {
			model = append(model, part)
			if gotIndex, gotCount := part.split(); gotIndex != i || gotCount != count {
				err = fmt.Errorf("the header of %s says that it is part %d of %d, which does not match its name", part.Name(), gotIndex+1, gotCount)
			}
		}
		if err != nil {
			model.Close()
			return nil, fmt.Errorf("cannot open all of the model's %d files: %w", count, err)
		}
	}
	return model, nil
}

// CheckParts returns an error if the files of a split model overlap, or lack a tensor.
func (m Model) CheckParts() error {
	seen := make(map[string]bool)
	for _, f := range m {
		for _, t := range f.Tensors {
			if seen[t.Name] {
				return malformed("tensor %.80q is in two of them", t.Name)
			}
			seen[t.Name] = true
		}
	}
	if want, ok := m[0].Metadata.Int(keySplitTensors); ok && want != int64(len(seen)) {
		return malformed("they have %d tensors, but should have %d", len(seen), want)
	}
	return nil
}

// CheckUnchanged is like Source.CheckUnchanged, for all of the model's files.
func (m Model) CheckUnchanged() (conclusive bool, err error) {
	conclusive = true
	for _, f := range m {
		fileConclusive, err := f.CheckUnchanged()
		if err != nil {
			return false, err
		}
		conclusive = conclusive && fileConclusive
	}
	return conclusive, nil
}

// Close closes the model's files. It ignores errors, because the files were only read.
func (m Model) Close() {
	for _, f := range m {
		f.Close()
	}
}

// PartName returns the name that llama.cpp gives to one file of a split model. The index counts
// from zero.
func PartName(prefix string, index, count int) string {
	return fmt.Sprintf("%s-%05d-of-%05d.gguf", prefix, index+1, count)
}

// PartNames returns the names of all count files of a split model, given the name and the index of
// one of them. If that is a web address with a query, each part's address has the same query.
func PartNames(name string, index, count int) ([]string, error) {
	if count == 1 {
		return []string{name}, nil
	}
	prefix, ok := strings.CutSuffix(name, PartName("", index, count))
	var query string
	if at := strings.IndexAny(name, "?#"); !ok && at >= 0 && strings.Contains(name[:at], "://") {
		query = name[at:]
		prefix, ok = strings.CutSuffix(name[:at], PartName("", index, count))
	}
	if !ok || count > maxEntries {
		return nil, fmt.Errorf("%s is one of %d parts, so its name must end in %s for the others to be found",
			name, count, PartName("", index, count))
	}
	names := make([]string, count)
	for i := range names {
		names[i] = PartName(prefix, i, count) + query
	}
	return names, nil
}

func (h *Header) split() (index, count int) {
	i, _ := h.Metadata.Int(KeySplitIndex)
	n, _ := h.Metadata.Int(KeySplitCount)
	return int(i), int(n)
}
