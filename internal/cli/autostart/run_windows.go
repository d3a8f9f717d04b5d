package autostart

import (
	"context"
	"os"

	"github.com/kardianos/service"
)

// Run calls program. If Windows has started this process as a service, Run also answers the service manager, which would
// otherwise kill the process. It cancels program's context when the manager asks for a stop.
func Run(ctx context.Context, program func(context.Context) error) error {
	if service.Interactive() {
		return program(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &runner{ctx: ctx, cancel: cancel, program: program, done: make(chan error, 1)}
	system, err := Service{Name: "kestrel"}.open(r) // Windows ignores the name of a service that has its process to itself.
	if err != nil {
		return err
	}
	return system.Run()
}

type runner struct {
	ctx     context.Context
	cancel  context.CancelFunc
	program func(context.Context) error
	done    chan error
}

func (r *runner) Start(service.Service) error {
	go func() {
		err := r.program(r.ctx)
		if r.ctx.Err() == nil {
			os.Exit(1) // The program ended unasked. Exiting with a failure makes the service manager restart it.
		}
		r.done <- err
	}()
	return nil
}

func (r *runner) Stop(service.Service) error {
	r.cancel()
	return <-r.done
}
