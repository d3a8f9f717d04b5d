//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

var errCancelled = errors.New("the chat was cancelled")

// Run is the main function of the child process. It serves the parent's commands, and returns when
// the parent has gone. llama.cpp may still be computing then, so the caller must exit.
func Run() error {
	// Ignore Ctrl-C and SIGTERM. They reach the whole process group, and the parent decides what to
	// do about them.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	// Ask Linux to kill this process first if memory runs out all the same. That costs one chat, and
	// no other program's work. Other systems have no such file.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	// Linux would list this process as "exe", after the name by which it was started.
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0)
	pipes, err := ipc.Inherit()
	if err != nil {
		return err
	}
	p := &parent{events: gob.NewEncoder(pipes.Events)}
	go p.shrinkWhileIdle()
	go p.exitForStrays()
	go sendHeartbeats(pipes.Heartbeat, &stallWatch{progress: &p.progress, observe: observe})
	commands := make(map[int64]*command)
	for decoder := gob.NewDecoder(os.Stdin); ; {
		var cmd ipc.Command
		switch err := decoder.Decode(&cmd); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case cmd.Cancel:
			if c := commands[cmd.ID]; c != nil {
				c.cancel()
			}
		case cmd.Supply != nil:
			commands[cmd.ID].supplies <- *cmd.Supply
		default:
			maps.DeleteFunc(commands, func(_ int64, c *command) bool { return c.ended.Load() })
			c := &command{id: cmd.ID, supplies: make(chan ipc.Supply, 1)}
			c.Context, c.cancel = context.WithCancel(context.Background())
			commands[cmd.ID] = c
			go p.serve(c, cmd)
		}
	}
}

// sendHeartbeats tells the parent process that this one runs, and ends this one if it has stalled.
func sendHeartbeats(pipe io.Writer, watch *stallWatch) {
	for range time.Tick(ipc.HeartbeatInterval) {
		if watch.stalled() {
			fmt.Fprintln(os.Stderr, errStalled)
			os.Exit(1)
		}
		if _, err := pipe.Write([]byte{0}); err != nil {
			return
		}
	}
}
