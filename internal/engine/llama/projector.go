package llama

import (
	"context"
	"io"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// A Projector writes the file of a model's projector to the writer that begin returns, given the file's size.
type Projector func(ctx context.Context, begin func(fileBytes int64) io.Writer) error

// UseProjector lets the model see pictures. The projector is not called until a request has one. It must be given before the first chat.
func (e *Engine) UseProjector(p Projector) { e.projector = p }

// projectorAt returns the Projector in a local file.
func projectorAt(path string) Projector {
	return func(_ context.Context, begin func(int64) io.Writer) error {
		f, err := gguf.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := f.CheckProjector(); err != nil {
			return engine.Refuse("%s: %v", path, err)
		}
		const partBytes = 4 << 20
		_, err = io.CopyBuffer(begin(f.Size), io.NewSectionReader(f, 0, f.Size), make([]byte, partBytes))
		return err
	}
}

// asSeen returns a request without the pictures that the model could not be shown.
func (e *Engine) asSeen(req engine.Request) (engine.Request, error) {
	if !req.HasPictures() {
		return req, nil
	}
	if e.projector == nil {
		return req.WithoutPictures(engine.NoProjector)
	}
	if err := libs.CheckPictures(e.cfg.Libraries); err != nil {
		return req.WithoutPictures(err.Error())
	}
	return req, nil
}

// prepareFor gives a child process the projector, if a request needs it and the child lacks it.
func (e *Engine) prepareFor(ctx context.Context, child *process, req engine.Request) error {
	if !req.HasPictures() {
		return nil
	}
	var loaded bool
	select {
	case loaded = <-child.hasProjector:
		defer func() { child.hasProjector <- loaded }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if loaded {
		return nil
	}
	err := e.projector(ctx, func(fileBytes int64) io.Writer {
		return &projectorWriter{ctx: ctx, child: child, next: ipc.ProjectorPart{FileBytes: fileBytes}}
	})
	loaded = err == nil
	return err
}

// A projectorWriter sends a projector's file to a child process.
type projectorWriter struct {
	ctx   context.Context
	child *process
	next  ipc.ProjectorPart
}

func (w *projectorWriter) Write(data []byte) (int, error) {
	part := w.next
	part.Data = data
	if _, err := w.child.do(w.ctx, ipc.Command{Projector: &part}, nil, nil); err != nil {
		return 0, err
	}
	w.next.Offset += int64(len(data))
	return len(data), nil
}
