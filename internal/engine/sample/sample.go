// Package sample finds out which slices of a model chats tend to use, by running a few short chats
// on the model's original files.
package sample

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// TimeLimit limits the total time of Run's chats. It is needed because a model that is far larger
// than the RAM takes seconds for each token.
const TimeLimit = 10 * time.Minute

// Check returns an error if the headers of a model's files show that its engine cannot load it.
func Check(ctx context.Context, cfg llama.Config, files gguf.Model) error {
	if err := synth.Check(files[0]); !errors.Is(err, synth.ErrNotSynthetic) {
		return err
	}
	if _, err := manifest.LayOut(files, manifest.Options{}); errors.Is(err, manifest.ErrNoModel) {
		return err
	}
	return llama.Check(ctx, cfg, files)
}

// Run runs the sample chats on the model that m describes, and returns the slices that each chat
// used. It calls begin before each chat. If a chat fails or TimeLimit passes, it returns the
// results of the chats that had finished, and an error. It runs none with a model that has no experts, or does not chat.
func Run(ctx context.Context, m *manifest.Manifest, files gguf.Model, cfg llama.Config, begin func(chat, chats int)) ([][]int, error) {
	if !m.HasExperts() || m.Traits().Purpose != gguf.Chat {
		return nil, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, TimeLimit, fmt.Errorf("the sample chats, which find the most used weights, took longer than their limit of %v", TimeLimit))
	defer cancel()
	recorder := engine.NewRecorder(m.Layout, files)
	var e engine.Engine
	if m.Engine() == manifest.EngineSynth {
		e = synth.New(m, recorder, synth.Options{})
	} else {
		e = llama.New(cfg, m, recorder)
	}
	defer e.Close()

	var chats [][]int
	requests := Requests()
	for i, req := range requests {
		begin(i, len(requests))
		if _, err := e.Chat(ctx, req, func(engine.Piece) error { return nil }); err != nil {
			return chats, cmp.Or(context.Cause(ctx), err)
		}
		chats = append(chats, recorder.TakeUsed())
	}
	return chats, nil
}
