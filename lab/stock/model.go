//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/specimen"
)

const (
	modelName = "big"
	modelFile = specimen.Qwen3MoE + ".gguf"
	// settleTime is how old the slices' files must be, since Kestrel reads newer ones through the page cache.
	settleTime = time.Minute

	// referenceFile holds the reply of `kestrel run --file` to question, of referenceTokens tokens. It is written last.
	referenceFile   = "reference.txt"
	referenceTokens = 16
	question        = "Why do kestrels hover?"
	contextTokens   = "8192"
)

var invitePattern = regexp.MustCompile(`kestrel[\w-]{30,}`)

func (b *bench) model() string { return filepath.Join(b.dir, modelFile) }

func (b *bench) address(n int) string { return fmt.Sprint("127.0.0.1:", b.port+n) }

// prepare leaves the model in the folder, as a file, in a chatter's cache, and imported by another.
func (b *bench) prepare(ctx context.Context) error {
	reference := filepath.Join(b.dir, referenceFile)
	if _, err := os.Stat(reference); err != nil {
		if err := b.publishAndPull(ctx); err != nil {
			return err
		}
		text, err := b.kestrel(ctx, "chatter", "run", "--file", modelFile, "--context", contextTokens, "--max-tokens", fmt.Sprint(referenceTokens), question)
		if err != nil {
			return err
		}
		ctxtime.Sleep(ctx, settleTime)
		if err := os.WriteFile(reference, []byte(strings.TrimSpace(text)), 0o600); err != nil {
			return err
		}
	}
	info, err := os.Stat(b.model())
	if err != nil {
		return err
	}
	b.modelBytes = info.Size()
	return nil
}

func (b *bench) publishAndPull(ctx context.Context) error {
	if err := os.MkdirAll(b.dir, 0o700); err != nil {
		return err
	}
	// These are the layers of Qwen3-30B-A3B.
	model := specimen.Model{Arch: specimen.Qwen3MoE, Quantised: true, Layers: b.layers, Experts: 128, TopK: 8, Width: 2048, ExpertWidth: 768}
	if _, err := model.WriteIn(b.dir); err != nil {
		return err
	}
	if _, err := b.kestrel(ctx, "host", "init", b.address(0)); err != nil {
		return err
	}
	if _, err := b.kestrel(ctx, "host", "publish", modelFile, "--name", modelName, "--no-profile"); err != nil {
		return err
	}
	host := b.command(ctx, strings.Fields(b.programs[0])[0], "--data", "host", "host", "--http", b.address(2))
	stop, err := startServing(ctx, host, "http://"+b.address(2))
	if err != nil {
		return err
	}
	defer stop()
	invite, err := b.kestrel(ctx, "host", "invite")
	if err != nil {
		return err
	}
	invite = invitePattern.FindString(invite)
	for _, step := range [][]string{
		{"importer", "join", invite}, {"importer", "import", modelName, modelFile},
		{"chatter", "join", invite}, {"chatter", "pull", "--all", "--whole-link", modelName},
	} {
		if _, err := b.kestrel(ctx, step[0], step[1:]...); err != nil {
			return err
		}
	}
	return nil
}

// kestrel runs one command in a data folder, and returns its output.
func (b *bench) kestrel(ctx context.Context, data string, args ...string) (string, error) {
	cmd := b.command(ctx, strings.Fields(b.programs[0])[0], append([]string{"--data", data}, args...)...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", cmd, err, &complaint)
	}
	return string(out), nil
}

// command returns a command that runs in the bench's folder.
func (b *bench) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Path, cmd.Err = filepath.Abs(cmd.Path)
	cmd.Dir = b.dir
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}
