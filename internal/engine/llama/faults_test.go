//go:build linux || darwin

package llama_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
)

func TestTheNextChatWorksAfterAFailure(t *testing.T) {
	t.Parallel()
	path := smallModel(t)
	want := chat(t, closing(t, llama.NewFile(onCPU(t), path)), ask(question))
	errNoHolder := errors.New("no reachable holder")
	for name, test := range map[string]struct {
		// fault causes the failure in the middle of a fetch. If it returns nil, the fetch blocks
		// until it is cancelled.
		fault    func(pid int, cancel func()) error
		want     error
		children int
	}{
		"missing slice": {func(int, func()) error { return errNoHolder }, errNoHolder, 1},
		"cancelled":     {func(_ int, cancel func()) error { cancel(); return nil }, context.Canceled, 1},
		"killed":        {func(pid int, _ func()) error { return syscall.Kill(pid, syscall.SIGKILL) }, llama.ErrCrashed, 2},
		"aborted":       {func(pid int, _ func()) error { return syscall.Kill(pid, syscall.SIGABRT) }, llama.ErrCrashed, 2},
		"frozen":        {func(pid int, _ func()) error { return freeze(pid) }, llama.ErrCrashed, 2},
		"frozen and cancelled": {func(pid int, cancel func()) error {
			defer cancel()
			return freeze(pid)
		}, context.Canceled, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := onCPU(t)
			log := new(childLog)
			w := openWeights(t, path)
			cfg.Log = slog.New(log)
			cfg.MemoryBytes = 1
			e := w.engine(t, cfg)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			w.onAcquire = func(ctx context.Context) error {
				// Wait for the 13th request, which comes some tokens into the reply and between two layers.
				if len(w.asks) < 13 {
					return nil
				}
				if err := test.fault(log.pids[0], cancel); err != nil {
					return err
				}
				<-ctx.Done()
				return ctx.Err()
			}
			got, err := try(ctx, e, ask(question))
			if !errors.Is(err, test.want) || strings.Contains(err.Error(), "\n") || got.text == "" || !strings.HasPrefix(want.text, got.text) {
				t.Errorf("got %q and %v; want a start of %q and %v", got.text, err, want.text, test.want)
			}
			w.onAcquire = nil
			expect(t, e, ask(question), want)
			e.Close()
			if len(log.pids) != test.children || syscall.Kill(log.pids[len(log.pids)-1], 0) == nil {
				t.Errorf("the children were %v; want %d, all gone", log.pids, test.children)
			}
		})
	}
}

func TestAChildLostBetweenChatsIsReplaced(t *testing.T) {
	t.Parallel()
	path := smallModel(t)
	for name, fault := range map[string]func(pid int) error{
		"killed": func(pid int) error { return syscall.Kill(pid, syscall.SIGKILL) },
		"frozen": freeze,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := onCPU(t)
			log := new(childLog)
			cfg.Log = slog.New(log)
			e := openWeights(t, path).engine(t, cfg)
			want := chat(t, e, ask(question))
			if err := fault(log.pids[0]); err != nil {
				t.Fatal(err)
			}
			expect(t, e, ask(question), want)
			if len(log.pids) != 2 {
				t.Errorf("the children were %v; want 2", log.pids)
			}
		})
	}
}

// freeze suspends a child process, and waits until all its threads have stopped.
func freeze(pid int) error {
	err := syscall.Kill(pid, syscall.SIGSTOP)
	if err == nil {
		_, err = syscall.Wait4(pid, nil, syscall.WUNTRACED, nil)
	}
	return err
}
