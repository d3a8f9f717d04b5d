package llama

import (
	"context"
	"errors"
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

// ProjectorIn returns the Projector in a local file.
func ProjectorIn(f *gguf.File) Projector {
	return func(_ context.Context, begin func(int64) io.Writer) error {
		const partBytes = 4 << 20
		_, err := io.CopyBuffer(begin(f.Size), io.NewSectionReader(f, 0, f.Size), make([]byte, partBytes))
		return err
	}
}

// CanShowPictures reports whether this machine could show a picture to a model that has a projector.
func (c Config) CanShowPictures() bool { return libs.CheckPictures(c.Libraries) == nil }

// asSeen returns a request without its pictures, if the model is one that does not see. A model that sees never answers blind for
// want of something that can be installed.
func (e *Engine) asSeen(req engine.Request) (engine.Request, error) {
	if !req.HasPictures() {
		return req, nil
	}
	if e.projector == nil {
		return req.WithoutPictures(engine.NoProjector)
	}
	switch err := libs.CheckPictures(e.cfg.Libraries); {
	case errors.Is(err, libs.ErrNoPictures):
		return req.WithoutPictures(err.Error())
	case err != nil:
		return req, engine.Refuse("this model cannot be shown an image: %v", err)
	}
	return req, nil
}

// prepareFor gives a child process the projector, if a request needs it and the child lacks it. Requests that come together each
// send it, so that none waits on another's patience.
func (e *Engine) prepareFor(ctx context.Context, child *process, req engine.Request) error {
	if !req.HasPictures() || child.hasProjector.Load() {
		return nil
	}
	err := e.projector(ctx, func(fileBytes int64) io.Writer {
		return &projectorWriter{ctx: ctx, child: child, next: ipc.ProjectorPart{FileBytes: fileBytes}}
	})
	if err == nil {
		child.hasProjector.Store(true)
	}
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
