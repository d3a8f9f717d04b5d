package reference

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Files are the open files of a local model.
type Files struct {
	Model gguf.Model
	// Projector is nil if the model has none.
	Projector *gguf.File
	// Identity stands for the version of the files, as they were opened.
	Identity manifest.Hash
}

// OpenFiles opens the parts of a model, and its projector unless projectorPath is empty.
func OpenFiles(path, projectorPath string) (f Files, err error) {
	if f.Model, err = gguf.OpenModel(path); err != nil {
		return f, err
	}
	if projectorPath != "" {
		if f.Projector, err = gguf.Open(projectorPath); err == nil {
			err = f.Projector.CheckProjector()
		}
		if err != nil {
			err = fmt.Errorf("cannot use the projector %s: %w", projectorPath, err)
		}
	}
	if err == nil {
		f.Identity, err = identify(f.All())
	}
	if err != nil {
		f.Close()
		return Files{}, err
	}
	return f, nil
}

// identify returns the hash that stands for the version of some files. Hashing all of the weights would take minutes, so it covers
// each file's size, time and header, and the start of each tensor. Some package managers give all files one time.
func identify(files gguf.Model) (manifest.Hash, error) {
	const sampleBytes = 4 << 10
	var stamps bytes.Buffer
	for i, info := range files.AsOpened() {
		f := files[i]
		fmt.Fprintln(&stamps, info.Size(), info.ModTime().UnixNano())
		samples := []io.Reader{io.NewSectionReader(f, 0, min(f.DataOffset, f.Size))}
		for _, t := range f.Tensors {
			samples = append(samples, io.NewSectionReader(f, t.Offset, min(t.Bytes(), sampleBytes)))
		}
		if _, err := stamps.ReadFrom(io.MultiReader(samples...)); err != nil {
			return manifest.Hash{}, err
		}
	}
	return manifest.Sum(stamps.Bytes()), nil
}

// All lists the model's parts, and then any projector.
func (f Files) All() gguf.Model {
	if f.Projector == nil {
		return f.Model
	}
	return append(slices.Clip(f.Model), f.Projector)
}

// CheckUnchanged returns an error unless each path still leads to the file that was opened, as it was then.
func (f Files) CheckUnchanged() error {
	all := f.All()
	_, changed := all.CheckUnchanged()
	if changed == nil || all.CheckUnwritten() != nil {
		return changed
	}
	for i, opened := range all.AsOpened() {
		if now, err := gguf.OnDrive(all[i].Name(), os.Stat); err != nil || !os.SameFile(now, opened) {
			return changed
		}
	}
	// A chmod or a new hard link looks like a write whose time has been set back. Only the contents tell them apart.
	if now, err := identify(all); err != nil || now != f.Identity {
		return changed
	}
	return nil
}

// Close closes the files.
func (f Files) Close() { f.All().Close() }

// watched is an engine that passes on nothing which it has computed since one of its files was written. The weights are read
// from the files as they are needed, so a reply would otherwise go on with other weights.
type watched struct {
	engine.Tokenizer
	files Files
}

func (w watched) Chat(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	files := w.files.All()
	result, err := w.Tokenizer.Chat(ctx, req, func(piece engine.Piece) error {
		if err := files.CheckUnwritten(); err != nil {
			return err
		}
		return emit(piece)
	})
	// A write also explains any other failure, such as a crash over a file that has been cut short.
	if written := files.CheckUnwritten(); written != nil {
		return result, fmt.Errorf("%w; start kestrel again", written)
	}
	return result, err
}

func (w watched) Close() error {
	defer w.files.Close()
	return w.Tokenizer.Close()
}
