// Package llama runs real models with llama.cpp.
//
// llama.cpp runs in a child process (package child). A crash there, whether from a driver's bug or
// from reading an expert that has not arrived, then ends one chat and not the whole node. This
// package is the parent's half: it starts the child when a chat needs one, and tells it where to
// find the slices that it asks for.
package llama

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	psutil "github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/durable"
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
	// SavedContextBytes limits the conversations that are kept on the disk, so that they need not be evaluated again after a
	// restart. It is zero by default, because they hold the users' words. Set it on a machine whose disk is trusted, if long
	// prompts are slow there. See journal/saved-contexts.md.
	SavedContextBytes int64
	// KeepAlive is how long a chatter keeps an engine that no chat uses. If it is negative or not given, there is no limit.
	KeepAlive engine.Optional[time.Duration]
	// ContextFor, if it is set, is given the arguments of SettingsFor. Unless it returns zero, that takes the place of Settings.ContextTokens.
	ContextFor func(model string, isModel func(name string) bool) int
	// ProjectorFile, unless it is empty, is the path of the projector for a model that package reference runs.
	ProjectorFile string
	// GPUChecksFile is where the verdicts of CheckGuard are kept. If it is empty, each engine checks the GPU before it uses that.
	GPUChecksFile string
	// ChildArgs are the command-line arguments that make this same program call child.Run. This
	// package does not import package child itself, because a program that links it needs the
	// system's C library.
	ChildArgs []string
	// Log receives the engine's log messages. If it is nil, they are discarded.
	Log *slog.Logger

	// trustsGPU is for the engines that are themselves part of a check.
	trustsGPU bool
}

// SettingsFor returns the settings with which a model is to be loaded. The function isModel says which other names are those of models.
func (c Config) SettingsFor(model string, isModel func(name string) bool) Settings {
	if c.ContextFor != nil {
		c.ContextTokens = cmp.Or(c.ContextFor(model, isModel), c.ContextTokens)
	}
	return c.Settings
}

// Engine implements engine.Engine. Up to Settings.Parallel chats take turns at computing; others wait.
type Engine struct {
	cfg    Config
	load   ipc.Load
	feeder feeder
	// projector is nil if the model cannot see.
	projector Projector
	// confirmLoad is the argument of ConfirmLoads, or is nil.
	confirmLoad func() error
	// unloadOne is the argument of ShareGPU.
	unloadOne func() bool
	// architecture is the model's architecture, as its manifest states it.
	architecture string
	// hasCheckedGPU means that the engine has run the GPU's check itself, and has settled its device by that.
	hasCheckedGPU bool
	// isSelfTest means that the engine is part of the test of its build of llama.cpp.
	isSelfTest bool
	logits     atomic.Pointer[manifest.Hash]

	closed context.Context
	close  context.CancelFunc

	// open is locked for reading by each chat, so that Close can wait for them all.
	open sync.RWMutex
	// busy is a lock that lets one chat at a time start a child. It is a channel so that waiting for it can be cancelled.
	busy chan struct{}
	// child is the process that runs llama.cpp. It is nil until a chat needs it.
	child atomic.Pointer[process]

	// keeping lets one turn at a time use the keeper. No turn holds it during a download.
	keeping sync.Mutex
	// afterTurn is the work that goes on between turns, or is nil.
	afterTurn atomic.Pointer[background]
}

// New returns an engine that asks weights for each expert of m when the model's
// router first picks it.
func New(cfg Config, m *manifest.Manifest, weights engine.Cache) *Engine {
	e := newEngine(cfg, ipc.Load{Manifest: m.Raw()}, feeder{weights: weights, layout: m.Layout})
	e.architecture = m.Traits().Architecture
	e.feeder.keeper = newKeeper(weights, m.Layout, e.cfg.Log)
	e.feeder.keeper.whileFetching = func(fetch func()) {
		e.keeping.Unlock()
		fetch()
		e.keeping.Lock()
		e.endScrub()
	}
	return e
}

// NewFile returns an engine that runs llama.cpp on a complete model file, loaded in the ordinary
// way, with none of the code that fetches experts on demand. It is the reference that other replies
// are compared with.
func NewFile(cfg Config, path string) *Engine {
	return newEngine(cfg, ipc.Load{File: path}, feeder{})
}

// ConfirmLoads has the engine call confirm whenever llama.cpp has loaded the model, and use that load only if there is no error.
// It must be called before the first chat.
func (e *Engine) ConfirmLoads(confirm func() error) { e.confirmLoad = confirm }

// A DamagedError means that llama.cpp runs, but without some backends whose files are damaged.
type DamagedError struct{ Reasons []string }

func (e *DamagedError) Error() string { return strings.Join(e.Reasons, "; ") }

// Probe starts llama.cpp without a model, and returns the device that it would use. It does that with a *DamagedError too.
func Probe(ctx context.Context, cfg Config) (device string, err error) {
	e := newEngine(cfg, ipc.Load{}, feeder{})
	defer e.Close()
	if err := e.Load(ctx); err != nil {
		return "", err
	}
	loaded := e.child.Load().loaded
	if loaded.PassedOver != nil {
		err = &DamagedError{Reasons: loaded.PassedOver}
	}
	return loaded.Device, err
}

// failedAssertion matches what llama.cpp prints when it aborts, which is how it refuses some models.
var failedAssertion = regexp.MustCompile(`\.(c|cpp):\d+: `)

// Check returns an error if llama.cpp refuses a model, or could run it only from a whole file. It needs
// only the headers of the model's files. If this machine cannot tell, because it has no llama.cpp or
// that does not know the architecture, Check returns nil.
func Check(ctx context.Context, cfg Config, files gguf.Model) error {
	header, err := gguf.NewHeader(files[0].Metadata, files.Tensors())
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
	e := &Engine{cfg: cfg, load: load, feeder: f, busy: make(chan struct{}, 1)}
	e.closed, e.close = context.WithCancel(context.Background())
	return e
}

// Load loads the model now. If it is not called, the first chat loads the model.
func (e *Engine) Load(ctx context.Context) error {
	return e.withChild(ctx, nil, func(context.Context, *process, *feeder) (bool, error) { return false, nil })
}

// Chat implements engine.Engine.
func (e *Engine) Chat(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	done, err := e.chat(ctx, req, emit)
	return done.Result, err
}

func (e *Engine) chat(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (done ipc.Done, err error) {
	if layout := e.feeder.layout; layout != nil {
		// The child would refuse it too, but only after the dense weights had been fetched.
		if err := req.CheckPurpose(layout.Traits().Purpose); err != nil {
			return done, err
		}
	}
	if req, err = e.asSeen(req); err != nil {
		return done, err
	}
	e.endScrub()
	err = e.withChild(ctx, req.OnAcquire, func(ctx context.Context, child *process, f *feeder) (emitted bool, err error) {
		if err := e.prepareFor(ctx, child, req); err != nil {
			return false, err
		}
		began := time.Now()
		var reading sync.WaitGroup
		if f.keeper != nil && e.afterTurn.Load() != nil { // A first turn has only just read the dense weights.
			reading.Go(func() {
				f.keeper.rereadDense()
				f.keeper.restoreDense(e.closed, child.recall)
			})
		}
		reply := engine.Message{Role: "assistant"}
		done, err = child.do(ctx, ipc.Command{Chat: &req, LocalLayers: f.localLayers()}, f, func(piece engine.Piece) error {
			emitted = true
			reply.Append(piece)
			return emit(piece)
		})
		reading.Wait()
		if err != nil {
			e.resumeScrub(child)
			return emitted, err
		}
		e.logits.Store(new(done.Logits))
		e.cfg.Log.Debug("llama.cpp finished a reply", "logits", done.Logits)
		if err := done.NotSaved.Err(); err != nil {
			e.cfg.Log.Warn("a conversation's context could not be saved, so after a restart it will be evaluated again", "err", err)
		}
		if err := e.keep(ctx, child, began, done.Used, nextTurn(req, reply)); err != nil {
			done.Result.NotKept = err.Error()
		}
		return emitted, nil
	})
	return done, err
}

// Tokenize implements engine.Tokenizer.
func (e *Engine) Tokenize(ctx context.Context, req engine.Request) ([]int32, error) {
	req, err := e.asSeen(req)
	if err != nil {
		return nil, err
	}
	var done ipc.Done
	err = e.withChild(ctx, req.OnAcquire, func(ctx context.Context, child *process, f *feeder) (_ bool, err error) {
		if err := e.prepareFor(ctx, child, req); err != nil {
			return false, err
		}
		done, err = child.do(ctx, ipc.Command{Chat: &req, OnlyTokenize: true}, f, nil)
		return false, err
	})
	return done.Tokens, err
}

// Footprint describes what a loaded model takes.
type Footprint struct {
	// Device names the CPU or GPU that it runs on.
	Device        string
	ContextTokens int
	// MemoryBytes is the RAM that llama.cpp's process has.
	MemoryBytes int64
}

// Footprint returns what the model takes now. It is zero if the model is not loaded.
func (e *Engine) Footprint() (f Footprint) {
	child := e.child.Load()
	if !child.alive() {
		return f
	}
	f = Footprint{Device: child.loaded.Device, ContextTokens: child.loaded.ContextTokens}
	if memory, err := (&psutil.Process{Pid: int32(child.cmd.Process.Pid)}).MemoryInfo(); err == nil {
		f.MemoryBytes = int64(memory.RSS)
	}
	return f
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

// withChild calls use with a child process that has loaded the model, and the request's own feeder. use must report
// whether it has passed on any of a reply.
func (e *Engine) withChild(ctx context.Context, onAcquire func(slices []int), use func(context.Context, *process, *feeder) (emitted bool, _ error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.closed, cancel)()
	e.open.RLock()
	defer e.open.RUnlock()
	if err := cmp.Or(e.closed.Err(), ctx.Err()); err != nil {
		return err
	}
	// Check that the model can run here before fetching gigabytes of dense weights.
	if err := e.cfg.CheckArchitecture(e.architecture); err != nil {
		return err
	}
	if _, err := libs.Find(e.cfg.Libraries); err != nil && !e.child.Load().alive() {
		return err
	}
	if err := e.checkMemory(ctx); err != nil {
		return err
	}
	f := e.feeder
	f.onAcquire = onAcquire
	// The child starts while the dense weights arrive, since the link would otherwise idle while it does.
	var (
		release func()
		child   *process
		started bool
	)
	both, bothCtx := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		release, err = f.holdDense(bothCtx)
		return err
	})
	both.Go(func() (err error) {
		child, started, err = e.runningChild(bothCtx, &f)
		return err
	})
	err := both.Wait()
	if release != nil {
		defer release()
	}
	if err != nil {
		return err
	}
	// A child process that died or froze between chats is discovered only now. If it has not
	// sent any of the reply, start a new one and try again.
	emitted, err := use(ctx, child, &f)
	if started || emitted || !errors.Is(err, ErrCrashed) {
		return err
	}
	if child, _, err = e.runningChild(ctx, &f); err == nil {
		_, err = use(ctx, child, &f)
	}
	return err
}

// runningChild returns the child process, and starts one if none is alive.
func (e *Engine) runningChild(ctx context.Context, f *feeder) (child *process, started bool, err error) {
	select {
	case e.busy <- struct{}{}:
		defer func() { <-e.busy }()
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	if child := e.child.Load(); child.alive() {
		return child, false, nil
	}
	e.stopChild()
	child, err = e.startWithRoom(ctx, f)
	e.child.Store(child)
	return child, true, err
}

func (e *Engine) startChild(ctx context.Context, f *feeder) (child *process, err error) {
	e.load.Settings.Libraries, err = libs.Find(e.cfg.Libraries)
	if err != nil {
		return nil, err
	}
	if err := e.checkBuild(ctx); err != nil {
		return nil, err
	}
	loadsModel := e.load.File != "" || e.load.Manifest != nil
	if loadsModel && !e.cfg.trustsGPU && !e.hasCheckedGPU {
		e.load.GPUVerdicts = engine.Given(readVerdicts(e.cfg.GPUChecksFile))
	}
	child, err = e.loadInChild(ctx, f)
	if errors.Is(err, ipc.ErrGPUUnchecked) {
		if err := e.checkGPU(ctx, child.loaded.GPU); err != nil {
			return nil, err
		}
		child, err = e.loadInChild(ctx, f)
	}
	if err != nil {
		return nil, err
	}
	if gpu := child.loaded.GPU; e.load.GPUVerdicts.Given && gpu != "" && !e.load.GPUVerdicts.Value[gpu] {
		e.cfg.Log.Warn("the model runs on the CPU, because the GPU has failed its check; `kestrel doctor --gpu` repeats that", "gpu", gpu)
	}
	for _, why := range child.loaded.PassedOver {
		e.cfg.Log.Warn("llama.cpp goes on without one of its backends, and may be slower for it", "err", why)
	}
	e.cfg.Log.Info("llama.cpp is ready", "device", child.loaded.Device, "context", child.loaded.ContextTokens, "pid", child.cmd.Process.Pid)
	return child, nil
}

// loadInChild starts a child process, and has it load the model. If that load fails, it returns the stopped process with the error.
func (e *Engine) loadInChild(ctx context.Context, f *feeder) (child *process, err error) {
	child, err = durable.AwaitDescriptors(func() (*process, error) { return start(e.cfg.ChildArgs, e.load.Settings.Libraries) })
	if err != nil {
		return nil, err
	}
	e.load.File = absolute(e.load.File)
	e.load.SavedDir = absolute(e.load.SavedDir)
	e.load.FitsDisk = f.fitsDisk()
	child.loaded, err = child.do(ctx, ipc.Command{Load: &e.load}, f, nil)
	if err == nil && e.confirmLoad != nil {
		err = e.confirmLoad()
	}
	if err != nil {
		child.stop()
	}
	return child, err
}

func (e *Engine) stopChild() {
	if child := e.child.Swap(nil); child != nil {
		child.stop()
	}
}

// Close cancels the chats in progress, and stops the child process.
func (e *Engine) Close() error {
	e.close()
	e.open.Lock()
	defer e.open.Unlock()
	e.endScrub()
	if keeper, child := e.feeder.keeper, e.child.Load(); keeper != nil && child != nil {
		keeper.close(child.recall)
	}
	e.stopChild()
	return nil
}
