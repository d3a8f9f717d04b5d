package reference

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Files are the open files of a local model.
type Files struct {
	Model gguf.Model
	// Projector is nil if the model has none.
	Projector *gguf.File
}

// OpenFiles opens the parts of a model, and its projector unless projectorPath is empty.
func OpenFiles(path, projectorPath string) (f Files, err error) {
	if f.Model, err = gguf.OpenModel(path); err != nil || projectorPath == "" {
		return f, err
	}
	if f.Projector, err = gguf.Open(projectorPath); err == nil {
		err = f.Projector.CheckProjector()
	}
	if err != nil {
		f.Close()
		return Files{}, fmt.Errorf("cannot use the projector %s: %w", projectorPath, err)
	}
	return f, nil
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
	_, err := f.All().CheckUnchanged()
	return err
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
