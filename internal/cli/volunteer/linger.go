package volunteer

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

// LingerCommand is the command of a process that only goes on uploading after a chat. Nobody has to stop one by hand:
// it ends when its time is up, when another command needs the data folder, or when a setting changes that needs a restart.
const LingerCommand = "linger"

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

// EndLingering stops the LingerCommand that has the data folder, and reports whether there was one.
func EndLingering(ctx context.Context, dir datadir.Dir) (found bool, _ error) {
	running, _, found := FindLingering(ctx, dir)
	if !found {
		return false, nil
	}
	return true, StopOther(ctx, dir, running)
}
