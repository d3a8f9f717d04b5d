package doctor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/engine/reference"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// ampleRoom is the free disk below which the doctor warns. A first chat with a small trained model needs about this much.
const ampleRoom = 10 * units.GB

func checkDisk(cfg Config) Finding {
	const elsewhere = "Free some space, or choose another folder with --data."
	dir := nearestExisting(cfg.DataDir)
	probe, err := os.CreateTemp(dir, ".kestrel-doctor-*")
	if err == nil {
		err = errors.Join(probe.Sync(), probe.Close(), os.Remove(probe.Name()))
	}
	if err != nil {
		return found("disk", Failed, "cannot write in %s: %v", dir, err).advise("Fix the folder's permissions, or choose another folder with --data.")
	}
	free, err := store.FreeBytes(dir)
	switch room := units.Bytes(free - cfg.HeadroomBytes); {
	case err != nil:
		return found("disk", Warning, "cannot tell how much disk space is free in %s: %v", dir, err)
	case free == store.UnknownFreeBytes:
		return found("disk", Warning, "the disk that holds %s does not report its size, so --headroom cannot be kept there", dir).
			advise("Set --cache and --disk to no more than that disk can hold.")
	case room <= 0:
		return found("disk", Failed, "%s has %s free, which is less than --headroom says to leave free", cfg.DataDir, units.Bytes(free)).advise(elsewhere)
	case durable.IsExposed(dir):
		return found("disk", Warning, "the drive of %s keeps no permissions, so other users of this machine can read your invites and saved chats", cfg.DataDir).
			advise("Mount it with umask=077. A new node's key is kept among your own settings instead.")
	case room < ampleRoom:
		return found("disk", Warning, "the data folder %s has room for only %s", cfg.DataDir, room).advise(elsewhere)
	default:
		return found("disk", OK, "the data folder %s has room for %s", cfg.DataDir, room)
	}
}

func nearestExisting(dir string) string {
	for {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
			return dir
		}
		dir = filepath.Dir(dir)
	}
}

func checkSynth(ctx context.Context) Finding {
	if err := trySynth(ctx); err != nil {
		return found("engine", Failed, "the synthetic engine does not run: %v", err).advise("Check that the system's temporary folder is writable and has room. If it does, report this as a bug.")
	}
	return found("engine", OK, "synthetic models run on this machine")
}

// checkLlama checks that llama.cpp loads. A failure is only a warning, because a volunteer can donate and run synthetic
// models without it.
func checkLlama(ctx context.Context, cfg llama.Config) Finding {
	build, err := libs.Current()
	if err != nil {
		return found("engine", Warning, "%v", err)
	}
	device, err := llama.Probe(ctx, cfg)
	_, damaged := errors.AsType[*llama.DamagedError](err)
	switch {
	case damaged:
		return found("engine", Warning, "real models run on %s, but %v", device, err)
	case errors.Is(err, libs.ErrNotInstalled):
		return found("engine", Warning, "real models need llama.cpp, which is not installed").advise("Run `kestrel engine install`.")
	case err != nil:
		return found("engine", Warning, "real models do not run: %v", err).advise("Run `kestrel engine install` again, or try --gpu-layers 0.")
	case libs.OtherBuild(cfg.Libraries) != "":
		return found("engine", OK, "real models run with the llama.cpp at %s, which has passed its test, on %s", libs.OtherBuild(cfg.Libraries), device)
	case !build.Tested:
		return found("engine", Warning, "llama.cpp %s loads and would run on %s, but Kestrel has not been tested with it on this platform", libs.Release, device)
	default:
		return found("engine", OK, "real models run with llama.cpp %s, on %s", libs.Release, device)
	}
}

func trySynth(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "kestrel-doctor-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "tiny.gguf")
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 8
	if err := synth.Generate(path, spec); err != nil {
		return err
	}
	req := engine.Request{Messages: []engine.Message{{Role: "user", Content: "hello"}}, MaxTokens: 1}
	_, err = reference.Reply(ctx, path, llama.Config{}, req)
	return err
}
