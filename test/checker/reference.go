//go:build linux

package main

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
)

// A fullCopy answers as the model's own file does, with none of the swarm's code. It is safe for concurrent use.
type fullCopy struct {
	program, file string
	// replies caches the reference reply to each request.
	replies sync.Map
}

// answer fills in a turn's reference, unless its shape has settled that.
func (f *fullCopy) answer(ctx context.Context, t *turn) error {
	if t.Shape != "" {
		return nil
	}
	args := append([]string{"run", "--file", f.file, "--threads", "1", t.Prompt}, t.flags()...)
	request := strings.Join(args, " ")
	if reply, ok := f.replies.Load(request); ok {
		t.Reference = reply.(string)
		return nil
	}
	reply, err := exec.CommandContext(ctx, f.program, args...).Output()
	if err != nil {
		return fmt.Errorf("running %q as the reference: %w", f.file, err)
	}
	t.Reference = string(reply)
	f.replies.Store(request, t.Reference)
	return nil
}

// flags returns the turn's options, as `kestrel run` takes them.
func (t *turn) flags() []string {
	flags := []string{"--max-tokens", strconv.Itoa(t.Tokens)}
	if t.Seed != 0 {
		flags = append(flags, "--temperature", fmt.Sprint(t.Temperature), "--seed", strconv.Itoa(t.Seed))
	}
	return flags
}
