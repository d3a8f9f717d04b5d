// Package llama runs real models with llama.cpp.
//
// llama.cpp runs in a child process (package child). A crash there, whether from a driver's bug or
// from reading an expert that has not arrived, then ends one chat and not the whole node. This
// package is the parent's half: it starts the child when a chat needs one, and tells it where to
// find the slices that it asks for.
package llama

import (
	"context"
	"errors"
	"log/slog"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// ErrCrashed means that the child process that runs llama.cpp died in the middle of a chat. The
// next chat starts a new one.
var ErrCrashed = errors.New("llama.cpp stopped unexpectedly")

// Settings tune llama.cpp.
type Settings = ipc.Settings

// Config holds the settings that all of a program's llama engines share.
type Config struct {
	Settings
	// ChildArgs are the command-line arguments that make this same program call child.Run. This
	// package does not import package child itself, because a program that links it needs the
	// system's C library.
	ChildArgs []string
	// Log receives the engine's log messages. If it is nil, they are discarded.
	Log *slog.Logger
}

// Engine implements engine.Engine. It computes one chat at a time; others wait.
type Engine struct {
	cfg    Config
	load   ipc.Load
	feeder feeder
	// architecture is the model's architecture, as its manifest states it.
	architecture string
	logits       atomic.Pointer[manifest.Hash]

	closed context.Context
	close  context.CancelFunc

	// busy is a lock that guards child. It is a channel so that waiting for it can be cancelled.
	busy chan struct{}
	// child is the process that runs llama.cpp. It is nil until a chat needs it.
	child  *process
	device string

	// scrubbing waits for the goroutine that verifies slices' files between turns, and stopScrub
	// cancels that goroutine. The busy lock guards both.
	scrubbing sync.WaitGroup
	stopScrub context.CancelFunc
}

// New returns an engine that asks weights for each expert of m when the model's
// router first picks it.
func New(cfg Config, m *manifest.Manifest, weights engine.Cache) *Engine {
	e := newEngine(cfg, ipc.Load{Manifest: m.Raw()}, feeder{weights: weights, layout: m.Layout})
	e.architecture = m.Traits().Architecture
	e.feeder.keeper = newKeeper(weights, m.Layout, e.cfg.Log)
	return e
}

// NewFile returns an engine that runs llama.cpp on a complete model file, loaded in the ordinary
// way, with none of the code that fetches experts on demand. It is the reference that other replies
// are compared with.
func NewFile(cfg Config, path string) *Engine {
	return newEngine(cfg, ipc.Load{File: path}, feeder{})
}

// Probe starts llama.cpp without a model, and returns the device that it would use.
func Probe(ctx context.Context, cfg Config) (device string, err error) {
	e := newEngine(cfg, ipc.Load{}, feeder{})
	err = errors.Join(e.Load(ctx), e.Close())
	return e.device, err
}

// failedAssertion matches what llama.cpp prints when it aborts, which is how it refuses some models.
var failedAssertion = regexp.MustCompile(`\.(c|cpp):\d+: `)

// Check returns an error if llama.cpp refuses a model, or could run it only from a whole file. It needs
// only the headers of the model's files. If this machine cannot tell, because it has no llama.cpp or
// that does not know the architecture, Check returns nil.
func Check(ctx context.Context, cfg Config, files gguf.Model) error {
	var tensors []gguf.Tensor
	for _, f := range files {
		tensors = append(tensors, f.Tensors...)
	}
	header, err := gguf.NewHeader(files[0].Metadata, tensors)
	if err != nil {
		return err
	}
	raw, err := header.MarshalBinary()
	if err != nil {
		return err
	}
	cfg.CPUOnly = true
	e := newEngine(cfg, ipc.Load{Header: raw}, feeder{})
	defer e.Close()
	e.architecture, _ = header.Metadata.String(gguf.KeyArchitecture)
	if e.architecture == "" {
		return nil
	}
	err = e.Load(ctx)
	_, refused := errors.AsType[*engine.RequestError](err)
	if refused || (errors.Is(err, ErrCrashed) && failedAssertion.MatchString(err.Error())) {
		return err
	}
	return ctx.Err()
}

func newEngine(cfg Config, load ipc.Load, f feeder) *Engine {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	load.Settings = cfg.Settings
	load.Settings.HashLogits = cfg.HashLogits || cfg.Log.Enabled(context.Background(), slog.LevelDebug)
	e := &Engine{cfg: cfg, load: load, feeder: f, busy: make(chan struct{}, 1), stopScrub: func() {}}
	e.closed, e.close = context.WithCancel(context.Background())
	return e
}

// Load loads the model now. If it is not called, the first chat loads the model.
func (e *Engine) Load(ctx context.Context) error {
	return e.withChild(ctx, nil, func(context.Context) error { return nil })
}

// Chat implements engine.Engine.
func (e *Engine) Chat(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	var done ipc.Done
	err := e.withChild(ctx, req.OnAcquire, func(ctx context.Context) (err error) {
		began := time.Now()
		done, err = e.child.do(ctx, ipc.Command{Chat: &req, LocalLayers: e.feeder.localLayers()}, &e.feeder, emit)
		if err != nil {
			return err
		}
		e.logits.Store(new(done.Logits))
		e.cfg.Log.Debug("llama.cpp finished a reply", "logits", done.Logits)
		if keeper := e.feeder.keeper; keeper != nil {
			left, err := keeper.finishTurn(ctx, began, done.Used, e.recall)
			if err != nil {
				done.Result.NotKept = err.Error()
			}
			e.startScrub(left)
		}
		return nil
	})
	return done.Result, err
}

// recall returns a slice from the child's memory.
func (e *Engine) recall(ctx context.Context, slice int) ([]byte, error) {
	if !e.child.alive() {
		return nil, ErrCrashed
	}
	done, err := e.child.do(ctx, ipc.Command{Recall: engine.Given(slice)}, &e.feeder, nil)
	return done.Recalled, err
}

// startScrub verifies the files of some slices in the background. Nothing else may use the child
// process until endScrub has been called.
func (e *Engine) startScrub(slices []int) {
	ctx, cancel := context.WithCancel(e.closed)
	e.stopScrub = cancel
	e.scrubbing.Go(func() { e.feeder.keeper.scrub(ctx, slices, e.recall) })
}

func (e *Engine) endScrub() {
	e.stopScrub()
	e.scrubbing.Wait()
}

// Logits returns a hash of the logits of every token of the last finished reply, if
// Settings.HashLogits is set. Comparing it between two runs is a far stricter test than comparing
// their text.
func (e *Engine) Logits() (sum manifest.Hash) {
	if last := e.logits.Load(); last != nil {
		sum = *last
	}
	return sum
}

// withChild calls use while holding the busy lock, after making sure that a child process is
// running and has loaded the model.
func (e *Engine) withChild(ctx context.Context, onAcquire func(slices []int), use func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.closed, cancel)()
	select {
	case e.busy <- struct{}{}:
		defer func() { <-e.busy }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := e.closed.Err(); err != nil {
		return err
	}
	e.endScrub()
	e.feeder.onAcquire = onAcquire
	if e.child == nil {
		// Check that the model can run here before fetching gigabytes of dense weights.
		if err := libs.CheckArchitecture(e.architecture); err != nil {
			return err
		}
		e.load.Settings.Libraries, err = libs.Find(e.cfg.Libraries)
		if err != nil {
			return err
		}
	}
	release, err := e.feeder.holdDense(ctx)
	if err != nil {
		return err
	}
	defer release()
	if e.child != nil && e.child.alive() {
		// A child process that died or froze between chats is discovered only now. If it has not
		// sent any of the reply, start a new one and try again.
		if err := use(ctx); !errors.Is(err, ErrCrashed) || e.child.emitted {
			return err
		}
	}
	e.stopChild()
	if err := e.startChild(ctx); err != nil {
		return err
	}
	return use(ctx)
}

func (e *Engine) startChild(ctx context.Context) (err error) {
	e.child, err = start(e.cfg.ChildArgs)
	if err != nil {
		return err
	}
	e.load.FitsDisk = e.feeder.fitsDisk()
	done, err := e.child.do(ctx, ipc.Command{Load: &e.load}, &e.feeder, nil)
	if err != nil {
		e.stopChild()
		return err
	}
	e.device = done.Device
	e.cfg.Log.Info("llama.cpp is ready", "device", e.device, "context", done.ContextTokens, "pid", e.child.cmd.Process.Pid)
	return nil
}

func (e *Engine) stopChild() {
	if e.child != nil {
		e.child.stop()
		e.child = nil
	}
}

// Close cancels any chat in progress, and stops the child process.
func (e *Engine) Close() error {
	e.close()
	e.busy <- struct{}{}
	defer func() { <-e.busy }()
	e.endScrub()
	if keeper := e.feeder.keeper; keeper != nil && e.child != nil {
		keeper.close(e.recall)
	}
	e.stopChild()
	return nil
}
