//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/lab/machines/part"
)

// A player carries out one machine's part in a run on separate machines. It causes the machine's own faults too,
// so once the players have been started they need no word from anybody.
type player struct {
	part.Part
	program, router string
	disk            loopDisk
	// zero is time 0 of the run. It has a monotonic reading, so setting the clock does not move it.
	zero time.Time

	record *recorder
	log    *os.File
	api    client
	abort  context.CancelCauseFunc

	// answered is closed when the node has no more turns to take.
	answered chan struct{}

	// power is held by whoever starts or stops the node, and guards process.
	power   sync.Mutex
	process *process
}

func playVerb(ctx context.Context, args []string) error {
	p := &player{api: client{http.DefaultClient, "http://" + httpAddr}, answered: make(chan struct{})}
	flags := flag.NewFlagSet("play", flag.ExitOnError)
	flags.StringVar(&p.program, "kestrel", "kestrel", "the `program` under test")
	flags.StringVar(&p.disk.image, "disk", "", "the `file` that holds the node's ext4 file system")
	flags.StringVar(&p.disk.dir, "data", "", "the `folder` on which to mount that")
	flags.StringVar(&p.router, "router", "", "the network `namespace` that the node's packets pass through")
	kit := flags.String("kit", "", "this machine's `folder` from lab/machines")
	out := flags.String("out", "", "the `folder` for the record and the node's log")
	at := flags.Int64("at", 0, "time 0 of the run, in Unix `seconds`; it must be the same on every machine, and a minute away")
	setClock := flags.Bool("set-clock", false, "let the faults set this machine's clock hours wrong; without this, those faults are left out")
	flags.Parse(args) //nolint:errcheck // Parse exits if the flags are wrong.

	encoded, err := os.ReadFile(filepath.Join(*kit, part.File))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, &p.Part); err != nil {
		return err
	}
	p.zero = time.Now().Add(time.Until(time.Unix(*at, 0)))
	if late := time.Since(p.at(p.StartS)); late > 0 {
		return fmt.Errorf("%s should have started %v ago; choose a later --at", p.Name, late)
	}
	file, err := os.Create(filepath.Join(*out, p.Name+".jsonl"))
	if err != nil {
		return err
	}
	defer file.Close()
	p.record = newRecorder(file)
	p.log, err = os.Create(filepath.Join(*out, p.Name+".log"))
	if err != nil {
		return err
	}
	defer p.log.Close()
	return errors.Join(p.play(ctx, *setClock), p.record.err)
}

func (p *player) play(life context.Context, setClock bool) error {
	life, p.abort = context.WithCancelCause(life)
	defer p.abort(nil)
	if err := p.disk.mount(); err != nil {
		return err
	}
	p.record.add(event{Node: p.Name, Began: p.zero, Start: &start{Role: p.Role, Machines: p.Machines, Turns: len(p.Turns), Length: seconds(p.EndS)}})

	ctx, cancel := context.WithDeadline(life, p.at(p.EndS))
	defer cancel()
	var all sync.WaitGroup
	for _, f := range p.Faults {
		if f.Kind != part.WrongClock || setClock {
			all.Go(func() { p.runFault(ctx, f) })
		}
	}
	if sleep(ctx, time.Until(p.at(p.StartS))) {
		p.power.Lock()
		p.must(p.start())
		p.power.Unlock()
		all.Go(func() { p.converse(ctx) })
		all.Go(func() { p.sample(ctx) })
	}
	<-ctx.Done()
	all.Wait()

	if p.process != nil {
		p.must(p.cutPower())
	}
	if life.Err() == nil {
		p.record.add(event{Node: p.Name, End: &end{}})
	}
	return errors.Join(context.Cause(life), p.disk.unmount())
}

// at returns the moment that is so many seconds into the run.
func (p *player) at(runS float64) time.Time { return p.zero.Add(seconds(runS)) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// must ends the machine's part if err is not nil. The judge then finds that it has no end.
func (p *player) must(err error) {
	if err != nil {
		p.abort(err)
	}
}

// note adds a line of the checker's to the node's log.
func (p *player) note(format string, args ...any) {
	fmt.Fprintf(p.log, "--- %.1f s: %s\n", time.Since(p.zero).Seconds(), fmt.Sprintf(format, args...))
}

// start starts the node. The caller holds p.power.
func (p *player) start() error {
	cmd := exec.Command(p.program, append(p.Command, "--http", httpAddr)...)
	cmd.Env = append(os.Environ(), "KESTREL_DATA="+p.disk.dir, "KESTREL_JOIN="+p.Invite)
	cmd.Stdout = p.log
	cmd.Stderr = p.log
	p.note("starting")
	if err := cmd.Start(); err != nil {
		return err
	}
	p.process = watchProcess(cmd, func(err error) { p.record.add(event{Node: p.Name, Exit: &exit{Status: fmt.Sprint(err)}}) })
	return nil
}

// converse takes the chatter's turns. A turn that fails is asked again until it is answered, and the judge decides whether the
// failure had a cause. A repeat has no excess, since nobody knows how much of its floor was left.
func (p *player) converse(ctx context.Context) {
	defer close(p.answered)
	for _, planned := range p.Turns {
		sleep(ctx, seconds(planned.ThinkS))
		for leastS := planned.LeastS; ctx.Err() == nil; leastS = 0 {
			t := &turn{Model: p.Model, Prompt: planned.Prompt, Tokens: planned.Tokens, Stream: true, Group: p.Group, LeastS: leastS}
			began := time.Now()
			until(ctx, func() bool { return p.api.answers(ctx) }) // The chatter's start-up counts as part of its first turn.
			p.api.askMetered(ctx, t)
			p.record.add(event{Node: p.Name, Began: began, Turn: t})
			if t.Error == "" {
				break
			}
			sleep(ctx, 2*time.Second)
		}
	}
}
