package volunteer

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

// LingerCommand is the command of a process that only goes on uploading after a chat. Nobody has to stop one by hand:
// it ends when its time is up, when another command needs the data folder, or when a setting changes that needs a restart.
const LingerCommand = "linger"

// successorPoll is how often a command that is ending a LingerCommand looks for another process in its place.
const successorPoll = 200 * time.Millisecond

var errSucceeded = errors.New("another kestrel has taken the data folder over")

// StartLingering starts a LingerCommand apart from the terminal, and waits until it answers, so that the next command finds it.
func StartLingering(ctx context.Context, dir datadir.Dir, cmd *exec.Cmd) error {
	cmd.SysProcAttr = detached()
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for {
		select {
		case err := <-exited:
			return err
		case <-ctx.Done():
			_ = cmd.Process.Kill() // It may have ended by itself.
			return fmt.Errorf("its process does not answer: %w", ctx.Err())
		case <-time.After(10 * time.Millisecond):
		}
		if _, _, found := FindLingering(ctx, dir); found {
			return nil
		}
	}
}

// FindLingering returns the LingerCommand that has the data folder, if there is one, and the time at which it will end.
func FindLingering(ctx context.Context, dir datadir.Dir) (_ *control.Client, until time.Time, found bool) {
	running, found := control.FindProcess(ctx, string(dir))
	if !found {
		return nil, until, false
	}
	status, err := running.Status(ctx)
	return running, status.Until, err == nil && status.Command == LingerCommand
}

// IsLingering reports whether a process is a LingerCommand, which would end under a command that used it.
func IsLingering(ctx context.Context, running *control.Client) bool {
	status, err := running.Status(ctx)
	return err == nil && status.Command == LingerCommand
}

// EndLingering stops the LingerCommand that has the data folder, and reports whether there was one.
func EndLingering(ctx context.Context, dir datadir.Dir) (found bool, _ error) {
	running, _, found := FindLingering(ctx, dir)
	if !found {
		return false, nil
	}
	// Another command may be ending it too, and take the folder first.
	waiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for ctxtime.Sleep(waiting, successorPoll) {
			if next, found := control.FindProcess(waiting, string(dir)); found {
				if status, err := next.Status(waiting); err == nil && status.Command != LingerCommand {
					stop(errSucceeded)
				}
			}
		}
	}()
	if err := StopOther(waiting, dir, running); !errors.Is(context.Cause(waiting), errSucceeded) {
		return true, err
	}
	return true, nil
}
