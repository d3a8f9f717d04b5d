package chatter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// No record can say who depends on a model's file: another data folder may, or another machine, or this folder under another spelling
// of its name. So an export goes by what is in the file, and replaces no model but its own. See journal/export-replaces-no-model.md.

// mayBeModel reports whether the file at path is a GGUF file, or one that a move has begun, or cannot be read.
func mayBeModel(path string) bool {
	if _, err := os.Stat(path); err != nil {
		return false // A service may be unable to see the folder. Its client then checks.
	}
	f, err := durable.Open(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer f.Close()
	var magic [4]byte
	if _, err := f.ReadAt(magic[:], 0); err != nil {
		return !errors.Is(err, io.EOF)
	}
	return string(magic[:]) == "GGUF" || magic == [4]byte{}
}

func errOtherModel(path string) error {
	return fmt.Errorf("%s is another model or version, or a damaged one, and may be somebody's only copy; export to another name, or first delete that file", path)
}

// isPartOf reports whether the file at path is exactly one of a version's files. The slices that it shares with the others need those too.
func isPartOf(ctx context.Context, m *manifest.Manifest, paths []string, part int) bool {
	files := make([]*os.File, len(paths))
	for i, path := range paths {
		files[i], _ = durable.Open(path) // Reading a nil file fails.
	}
	defer closeAll(files)
	if info, err := files[part].Stat(); err != nil || info.Size() != m.FileBytes()[part] {
		return false
	}
	for i := range m.Len() {
		for _, e := range m.Extents(i) {
			if e.File != part {
				continue
			}
			if _, err := readLink(m, files, i); err != nil || ctx.Err() != nil {
				return false
			}
			break
		}
	}
	return true
}

// addsToHeader reports whether an imported file has a setting, such as the user's own chat template, or a tensor, that the version
// lacks. It is false if either header cannot be read, since the file has then rotted.
func addsToHeader(from *store.Store, m *manifest.Manifest, path string) bool {
	f, err := gguf.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	published, err := m.ReadHeaders(func(i int) ([]byte, error) { return from.Read(m.Slice(i), nil) })
	if err != nil {
		return false
	}
	isOwnSetting := func(kv gguf.KV) bool {
		return !strings.HasPrefix(kv.Key, "split.") && !reflect.DeepEqual(kv.Value, published[0].Metadata.Value(kv.Key))
	}
	tensors := make(map[string]bool)
	for _, header := range published {
		for _, t := range header.Tensors {
			tensors[t.Name] = true
		}
	}
	return slices.ContainsFunc(f.Metadata, isOwnSetting) || slices.ContainsFunc(f.Tensors, func(t gguf.Tensor) bool { return !tensors[t.Name] })
}

// haveSameBytes reports whether two files can be read, and are alike.
func haveSameBytes(f *os.File, path string) bool {
	other, err := durable.Open(path)
	if err != nil {
		return false
	}
	defer other.Close()
	const pieceBytes = 1 << 20
	a := make([]byte, pieceBytes)
	b := make([]byte, pieceBytes)
	for at := int64(0); ; at += pieceBytes {
		nA, errA := f.ReadAt(a, at)
		nB, errB := other.ReadAt(b, at)
		if !bytes.Equal(a[:nA], b[:nB]) {
			return false
		}
		if errA != nil || errB != nil {
			return errors.Is(errA, io.EOF) && errors.Is(errB, io.EOF)
		}
	}
}
