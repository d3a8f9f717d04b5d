// Package reference runs a full local copy of a model, with none of the swarm's code. Tests compare
// against it, because a chat on fetched slices must give exactly the same reply.
package reference

import (
	"context"
	"errors"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
)

// Open returns an engine for the GGUF file at path. The configuration is used only for a real
// model, and not for a synthetic one. If any of the model's files is overwritten, the engine fails from then on.
func Open(path string, cfg llama.Config) (engine.Tokenizer, error) {
	files, err := OpenFiles(path, cfg.ProjectorFile)
	if err != nil {
		return nil, err
	}
	file, err := synth.OpenFile(path)
	switch {
	case errors.Is(err, synth.ErrNotSynthetic):
		e := llama.NewFile(cfg, path)
		e.ConfirmLoads(files.CheckUnchanged) // llama.cpp opens the model by its path.
		if files.Projector != nil {
			e.UseProjector(llama.ProjectorIn(files.Projector))
		}
		return watched{e, files}, nil
	case err != nil:
		files.Close()
		return nil, err
	}
	return watched{synthFile{synth.New(file, file, synth.Options{}), file}, files}, nil
}

// Reply returns the reply of the GGUF file at path to one request.
func Reply(ctx context.Context, path string, cfg llama.Config, req engine.Request) (string, error) {
	e, err := Open(path, cfg)
	if err != nil {
		return "", err
	}
	var reply strings.Builder
	_, err = e.Chat(ctx, req, func(piece engine.Piece) error {
		reply.WriteString(piece.Content)
		return nil
	})
	return reply.String(), errors.Join(err, e.Close())
}

// synthFile is a synthetic engine that closes its model's file when it is closed.
type synthFile struct {
	*synth.Engine
	file *synth.File
}

func (s synthFile) Close() error { return errors.Join(s.Engine.Close(), s.file.Close()) }
