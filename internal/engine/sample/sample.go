// Package sample finds out which slices of a model chats use, by holding a few short ones with the model's own files.
package sample

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// TimeLimit bounds all of Run's chats together, since a model that is far larger than the memory takes seconds for a token.
const TimeLimit = 10 * time.Minute

// Run holds the chats of Requests with the model that m describes, and returns the slices that each one used.
// If one fails or the time runs out, it returns those that had finished, and an error. It calls begin before each.
func Run(ctx context.Context, m *manifest.Manifest, files gguf.Model, cfg llama.Config, begin func(chat, chats int)) ([][]int, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, TimeLimit, fmt.Errorf("the sample chats took over %v", TimeLimit))
	defer cancel()
	recorder := NewRecorder(m.Layout, files)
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
