package gguf

import (
	"fmt"
	"os"
	"strings"
)

// Keys that every part of a model split over several files carries.
const (
	KeySplitIndex = "split.no" // from zero
	KeySplitCount = "split.count"
)

// File is an open GGUF file that is long enough for all of its tensors.
type File struct {
	*os.File
	*Header
	Size int64
}

// Open opens one file and reads its header.
func Open(path string) (*File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	file, err := inspect(f)
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func inspect(f *os.File) (*File, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, malformed("it is a folder")
	}
	h, err := Read(f)
	if err != nil {
		return nil, err
	}
	if info.Size() < h.End() {
		return nil, malformed("it has %d of %d bytes; is its download unfinished?", info.Size(), h.End())
	}
	return &File{File: f, Header: h, Size: info.Size()}, nil
}

// Model is the files of one model, in order. The first holds its metadata.
type Model []*File

// OpenModel opens the model of which path is the only file, or any one part.
func OpenModel(path string) (Model, error) {
	given, err := Open(path)
	if err != nil {
		return nil, err
	}
	index, count := given.split()
	if count <= 1 {
		return Model{given}, nil
	}
	given.Close()
	prefix, ok := strings.CutSuffix(path, PartName("", index, count))
	if !ok {
		return nil, fmt.Errorf("%s is one of %d parts, so its name must end in %s for the others to be found",
			path, count, PartName("", index, count))
	}
	var model Model
	for i := range count {
		part, err := Open(PartName(prefix, i, count))
		if err == nil {
			model = append(model, part)
			if gotIndex, gotCount := part.split(); gotIndex != i || gotCount != count {
				err = fmt.Errorf("%s says that it is part %d of %d", part.Name(), gotIndex+1, gotCount)
			}
		}
		if err != nil {
			model.Close()
			return nil, fmt.Errorf("the model has %d parts: %w", count, err)
		}
	}
	return model, nil
}

// Close closes the files. They were only read, so that cannot lose anything.
func (m Model) Close() {
	for _, f := range m {
		f.Close()
	}
}

// PartName returns the conventional name of a part, whose index is from zero.
func PartName(prefix string, index, count int) string {
	return fmt.Sprintf("%s-%05d-of-%05d.gguf", prefix, index+1, count)
}

func (h *Header) split() (index, count int) {
	i, _ := h.Metadata.Int(KeySplitIndex)
	n, _ := h.Metadata.Int(KeySplitCount)
	return int(i), int(n)
}
