package gguf

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// OpenWhatThereIs is like OpenModel, for a caller that checks every byte that it reads. It accepts files whose download
// is unfinished. A part that is missing, or has no whole header, counts as an empty file with no tensors. The path may
// also be the name that the parts have in common, as in FILE.gguf for FILE-00001-of-00002.gguf.
func OpenWhatThereIs(path string) (Model, error) {
	given, err := openUnfinished(path, openLocal)
	if errors.Is(err, fs.ErrNotExist) {
		given, err = openUnfinished(cmp.Or(firstPartOf(path), path), openLocal)
	}
	if err != nil {
		return nil, err
	}
	index, count := given.split()
	if count <= 1 {
		return Model{given}, nil
	}
	given.Close()
	names, err := PartNames(given.Name(), index, count)
	if err != nil {
		return nil, err
	}
	var model Model
	for _, name := range names {
		part, err := openUnfinished(name, openLocal)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrMalformed) {
			part = &File{Source: absentPart(name), Header: new(Header)}
		} else if err != nil {
			model.Close()
			return nil, err
		}
		model = append(model, part)
	}
	return model, nil
}

// OpenHeadless opens a model's files without reading their headers, so that they have no tensors. It takes a path as OpenWhatThereIs
// does, and finds the other parts by their names.
func OpenHeadless(path string) (model Model, err error) {
	if _, err := OnDrive(path, os.Stat); errors.Is(err, fs.ErrNotExist) {
		path = cmp.Or(firstPartOf(path), path)
	} else if err != nil {
		return nil, err
	}
	names := []string{path}
	var number, count int
	if _, err := fmt.Sscanf(path[max(len(path)-len(PartName("", 0, 1)), 0):], "-%5d-of-%5d.gguf", &number, &count); err == nil && count > 1 {
		if names, err = PartNames(path, number-1, count); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		source, err := openLocal(name)
		if err != nil {
			model.Close()
			return nil, err
		}
		model = append(model, &File{Source: source, Header: new(Header), Size: source.Size()})
	}
	return model, nil
}

// firstPartOf returns the first part of the split model that is named after path, or "" unless there is exactly one.
func firstPartOf(path string) (first string) {
	dir, name := filepath.Split(strings.TrimSuffix(path, ".gguf"))
	isFirst := regexp.MustCompile(`^-00001-of-\d{5}\.gguf$`)
	entries, _ := OnDrive(filepath.Clean(dir), os.ReadDir) // The caller reports that path itself is missing.
	for _, entry := range entries {
		if rest, ok := strings.CutPrefix(entry.Name(), name); !ok || !isFirst.MatchString(rest) {
			continue
		}
		if first != "" {
			return ""
		}
		first = dir + entry.Name()
	}
	return first
}

// An absentPart is the Source of a part that has nothing to read. Its value is the part's path.
type absentPart string

func (absentPart) ReadAt([]byte, int64) (int, error)            { return 0, io.EOF }
func (absentPart) Close() error                                 { return nil }
func (p absentPart) Name() string                               { return string(p) }
func (absentPart) Size() int64                                  { return 0 }
func (absentPart) CheckUnchanged() (conclusive bool, err error) { return false, nil }
