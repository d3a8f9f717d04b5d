//go:build linux

package main

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"sync"
)

// A fullCopy answers as the model's own file does, with none of the swarm's code. It is safe for concurrent use.
type fullCopy struct {
	program, file string
	replies       sync.Map // by tokens and prompt
}

// answer fills in a turn's reference.
func (f *fullCopy) answer(ctx context.Context, t *turn) error {
	tokens := strconv.Itoa(t.Tokens)
	if reply, ok := f.replies.Load(tokens + " " + t.Prompt); ok {
		t.Reference = reply.(string)
		return nil
	}
	reply, err := exec.CommandContext(ctx, f.program, "run", "--file", f.file, "--max-tokens", tokens, t.Prompt).Output()
	if err != nil {
		return fmt.Errorf("running %q as the reference: %w", f.file, err)
	}
	t.Reference = string(reply)
	f.replies.Store(tokens+" "+t.Prompt, t.Reference)
	return nil
}
