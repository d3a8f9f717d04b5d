// Package reference runs a full local copy of a model, with none of the swarm's code.
// Its replies are the ones that a chat on fetched slices is promised to equal.
package reference

import (
	"errors"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
)

// Open returns an engine for the GGUF file at path.
func Open(path string) (engine.Engine, error) {
	file, err := synth.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return synthFile{synth.New(file, file, synth.Options{}), file}, nil
}

// synthFile is an engine that owns its weights.
type synthFile struct {
	engine.Engine
	file *synth.File
}

func (s synthFile) Close() error { return errors.Join(s.Engine.Close(), s.file.Close()) }
