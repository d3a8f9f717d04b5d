package caches

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A File is a GGUF model that has been found. For a model in several parts, Path is the first, and Bytes counts them all.
type File struct {
	Path  string
	Bytes int64
}

// ollamaBlob matches the name of a file that Ollama has finished downloading. Only some of those are models.
var ollamaBlob = regexp.MustCompile(`^sha256[-:][0-9a-f]{64}$`)

// Find returns the models in and under some folders, each once. It follows symbolic links, and passes over a folder that does not
// exist. It calls skipped for whatever else it cannot read.
func Find(ctx context.Context, folders []string, skipped func(error)) []File {
	f := finder{skipped: skipped, seen: make(map[string]bool)}
	for _, folder := range folders {
		if path, err := gguf.AbsPath(folder); err == nil {
			f.visit(ctx, path)
		}
	}
	return f.found
}

type finder struct {
	skipped func(error)
	// seen holds the folders and the models that have been visited, by their paths without symbolic links.
	seen  map[string]bool
	found []File
}

func (f *finder) isNew(path string) bool {
	target, err := gguf.OnDrive(path, filepath.EvalSymlinks)
	isNew := err == nil && !f.seen[target]
	f.seen[target] = true
	return isNew
}

// visit searches a path, and reports whether its drive has failed to answer.
func (f *finder) visit(ctx context.Context, path string) (stalled bool) {
	info, err := gguf.OnDrive(path, os.Stat)
	switch {
	case ctx.Err() != nil, errors.Is(err, fs.ErrNotExist):
	case err != nil:
		f.skipped(err)
	case info.Mode().IsRegular():
		f.visitFile(path)
	case info.IsDir() && f.isNew(path):
		items, err := gguf.OnDrive(path, os.ReadDir)
		if err != nil {
			f.skipped(err)
		}
		for _, item := range items {
			// An item may be on a drive of its own, so the rest are given up only if the folder has stopped answering too.
			if f.visit(ctx, filepath.Join(path, item.Name())) && f.visit(ctx, path) {
				return true
			}
		}
	}
	return errors.Is(err, ctxtime.ErrStalled)
}

func (f *finder) visitFile(path string) {
	namedAsModel := strings.EqualFold(filepath.Ext(path), ".gguf")
	if !namedAsModel && !ollamaBlob.MatchString(filepath.Base(path)) {
		return
	}
	model, err := gguf.OpenModel(path)
	if err != nil {
		if namedAsModel || errors.Is(err, fs.ErrPermission) {
			f.skipped(err)
		}
		return
	}
	defer model.Close()
	file := File{Path: model[0].Name()}
	for _, part := range model {
		file.Bytes += part.Size
	}
	if f.isNew(file.Path) {
		f.found = append(f.found, file)
	}
}

// IsAbout reports whether the file's size is near enough to a model's for it to have the same weights. Its header may differ, and it
// may have a few more tensors.
func (f File) IsAbout(modelBytes int64) bool {
	const headerBytes = 64 << 20
	return max(f.Bytes-modelBytes, modelBytes-f.Bytes) <= headerBytes+modelBytes/10
}

// Matching returns the files that have a published model's experts, the best first. It reads only a few experts of each.
func Matching(files []File, published *manifest.Manifest) []File {
	matches := make(map[File]int)
	for _, f := range files {
		matches[f] = f.matchingSamples(published)
	}
	files = slices.DeleteFunc(slices.Clone(files), func(f File) bool { return matches[f] == 0 })
	slices.SortStableFunc(files, func(a, b File) int { return cmp.Compare(matches[b], matches[a]) })
	return files
}

// matchingSamples cuts a few experts from the file as publishing would, and returns how many of them the published model has.
// Of a dense model it cuts any slices.
func (f File) matchingSamples(published *manifest.Manifest) (n int) {
	const samples = 8
	model, err := gguf.OpenModel(f.Path)
	if err != nil {
		return 0
	}
	defer model.Close()
	layout, err := manifest.LayOut(model, manifest.Options{ChunkBytes: published.ChunkBytes()})
	if err != nil || layout.Experts() != published.Experts() {
		return 0
	}
	first := layout.FirstExpert()
	if !layout.HasExperts() {
		first = 0
	}
	for i := first; i < layout.Len(); i += max((layout.Len()-first)/samples, 1) {
		data := make([]byte, layout.SliceBytes(i))
		if manifest.ReadExtents(model, layout.Extents(i), 0, data) == nil && published.Contains(manifest.Cut(data, published.ChunkBytes()).Slice().Hash) {
			n++
		}
	}
	return n
}
