package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/child"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// defaultKeepAlive is longer than Ollama's five minutes, because a large model takes minutes to evaluate a conversation again.
const defaultKeepAlive = 30 * time.Minute

// engineFlags holds the flags that say how llama.cpp runs a trained model.
type engineFlags struct {
	dir string
	// gpuLayers is how many layers have their dense weights on the GPU. A negative number means as many as fit.
	gpuLayers int
	// gpuExperts is how many layers have their experts on the GPU. A negative number means as many as fit.
	gpuExperts         int
	threads            uint16
	contextTokens      uint32
	memory             units.Bytes
	parallel           uint8
	keyType, valueType ipc.CacheType
	savedContexts      units.Bytes
	keepAlive          api.KeepAlive
	noDraft            bool
	// projector is the model's projector, in the commands that take a model's file.
	projector string
	// gpuChecksFile is no flag, but a file in the data folder.
	gpuChecksFile string
}

func (e *engineFlags) declare(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&e.gpuLayers, "gpu-layers", -1, "put this many of the model's layers on the GPU, but not their experts; -1 is as many as fit")
	flags.IntVar(&e.gpuExperts, "gpu-experts", -1, "put the experts of this many `layers` on the GPU too; -1 is as many as fit")
	flags.Uint16Var(&e.threads, "threads", 0, "compute on this many threads (default one for each core, up to 16, with a CPU to spare)")
	flags.Uint32Var(&e.contextTokens, "context", 0, "the longest conversation, in `tokens` (default what the model and the memory allow)")
	flags.Var(gigabytesIfBare{&e.memory}, "memory", "limit the RAM that is used for experts, such as 16GB (default what other programs leave free)")
	flags.BoolVar(&e.noDraft, "no-draft", false, "while a reply waits for an expert, do not compute ahead to guess which experts to download next")
	flags.Uint8Var(&e.parallel, "parallel", 0, "let this many chats with one model take turns, while others wait (default 4 if memory allows; on a GPU all take turns in one context)")
	flags.Var(&e.keyType, "cache-type-k", "keep a conversation's keys in this `type`, such as q8_0, which takes half the memory but changes replies")
	flags.Var(&e.valueType, "cache-type-v", "keep a conversation's values in this `type`: "+ipc.CacheTypes)
	flags.Var(sizeWithUnit{&e.savedContexts}, "saved-contexts", "keep up to this much of long conversations on disk, words included, to go on quickly after a restart, such as 10GB (default none)")
	e.keepAlive = api.KeepAlive(engine.Given(defaultKeepAlive))
	flags.Var(&e.keepAlive, "keep-alive", "keep an idle model in memory for this long, or forever")
	settings.Declare(flags, "gpu-layers", "gpu-experts", "threads", "context", "memory", "no-draft", "parallel", "cache-type-k", "cache-type-v", "saved-contexts", "keep-alive")
	hideZeroDefaults(cmd, "memory", "saved-contexts")
	e.declareDir(cmd)
}

func (e *engineFlags) declareDir(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.dir, "llama-dir", "", "the `folder` of llama.cpp's libraries (default $"+libs.EnvDir+", or one in your home folder)")
}

func (e *engineFlags) declareProjector(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.projector, "mmproj", "", "the `GGUF` file of the projector by which the model sees pictures")
}

// isMissing reports whether llama.cpp could be installed here, and has not been.
func (e *engineFlags) isMissing() bool {
	_, err := libs.Find(e.dir)
	return errors.Is(err, libs.ErrNotInstalled)
}

func (e *engineFlags) llamaConfig(log *slog.Logger) llama.Config {
	return llama.Config{
		ChildArgs: []string{"engine", "child"}, ProjectorFile: e.projector, Log: log, KeepAlive: engine.Optional[time.Duration](e.keepAlive), SavedContextBytes: int64(e.savedContexts),
		GPUChecksFile: e.gpuChecksFile,
		Settings: llama.Settings{
			Libraries: e.dir, CPUOnly: e.gpuLayers == 0, GPULayers: max(e.gpuLayers, 0),
			GPUExperts: engine.Optional[int]{Value: e.gpuExperts, Given: e.gpuExperts >= 0},
			Threads:    int(e.threads), ContextTokens: int(e.contextTokens), MemoryBytes: int64(e.memory), NoDraft: e.noDraft,
			Parallel: int(e.parallel), KeyType: e.keyType, ValueType: e.valueType,
		},
	}
}

func newEngineCommand(env *environment) *cobra.Command {
	var (
		what      engineInstall
		ifMissing bool
	)
	install := &cobra.Command{
		Use:   "install",
		Short: "Install llama.cpp",
		Long: `Install downloads one fixed version of llama.cpp with npm, from whichever registry npm is set to use, and
checks it against a hash that is built into this program. A release of Kestrel already includes llama.cpp.

That version uses a GPU through Vulkan or Metal. With --cuda, install also downloads llama.cpp's backend for
NVIDIA's CUDA (up to 200 MB). You must install the CUDA Toolkit yourself.

With --pictures, install also downloads llama.cpp's library for pictures, with micromamba. That is only for
Linux with x86-64 so far.`,
		Example: "  kestrel engine install\n  kestrel engine install --from archive.tgz\n  kestrel engine install --cuda 13",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := libs.Find(env.node.engine.dir)
			nothingMissing := err == nil && what.cuda == 0 && (!what.pictures || libs.CheckPictures(env.node.engine.dir) == nil)
			if ifMissing && nothingMissing {
				return nil
			}
			return installEngine(cmd.Context(), env, what)
		},
	}
	install.Flags().StringVar(&what.archive, "from", "", "install from this `archive`, made by npm pack, instead of downloading it")
	install.Flags().IntVar(&what.cuda, "cuda", 0, "add the backend for this `version` of CUDA, 12 or 13")
	install.Flags().BoolVar(&what.pictures, "pictures", false, "add the library for pictures")
	install.MarkFlagsMutuallyExclusive("pictures", "cuda")
	install.Flags().StringVar(&what.platform, "platform", "", "install the build for this `os/arch`, so that you can copy it to another machine")
	install.Flags().BoolVar(&ifMissing, "if-missing", false, "do nothing if llama.cpp is already installed")
	env.node.engine.declareDir(install)
	env.declareDespitePause(install)

	cmd := &cobra.Command{
		Use:     "engine",
		Short:   "Install llama.cpp, which runs real models",
		Example: "  kestrel engine install",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(install, &cobra.Command{
		Use:              "child",
		Hidden:           true,
		PersistentPreRun: func(*cobra.Command, []string) {}, // The parent process has already read the settings.
		RunE:             func(*cobra.Command, []string) error { return child.Run() },
	})
	return cmd
}

// engineInstall says what to install. The zero value downloads this platform's build.
type engineInstall struct {
	platform string
	cuda     int
	pictures bool
	// archive is the path of a local archive to install from, instead of downloading one. It holds the CUDA backend if cuda
	// is set, is the library itself if pictures is, and otherwise holds llama.cpp's main libraries.
	archive string
}

func installEngine(ctx context.Context, env *environment, what engineInstall) error {
	platform := cmp.Or(what.platform, libs.ThisPlatform)
	build, err := libs.For(platform)
	if err != nil {
		return err
	}
	dir, err := libs.Dir(env.node.engine.dir)
	if err != nil {
		return err
	}
	download := func(build libs.Package) error {
		return env.whileUnpaused(ctx, func(ctx context.Context) error { return build.Install(ctx, dir) })
	}
	if what.pictures {
		switch {
		case platform != libs.PicturesPlatform:
			return libs.ErrNoPictures
		case !build.IsIn(dir):
			err = download(build)
		}
		if err != nil {
			return err
		}
		return installPictures(ctx, env, what.archive, dir)
	}
	if what.cuda != 0 {
		backend, err := libs.CUDA(platform, what.cuda)
		if err == nil && !build.IsIn(dir) {
			err = download(build)
		}
		if err != nil {
			return err
		}
		build = backend
	}
	if what.archive != "" {
		err = build.Unpack(what.archive, dir)
	} else {
		err = download(build)
	}
	if err != nil {
		return err
	}
	env.note("Installed llama.cpp %s (%s) in %s.", libs.Release, build.Name, dir)
	if !build.Tested && what.platform == "" {
		env.note("Kestrel has not been tested with this build of llama.cpp on real hardware. Please tell us how it goes.")
	}
	return nil
}

// installPictures installs the library for pictures from a file, or else downloads it.
func installPictures(ctx context.Context, env *environment, file, dir string) (err error) {
	if file != "" {
		err = libs.CopyPictures(file, dir)
	} else {
		err = env.whileUnpaused(ctx, func(ctx context.Context) error { return libs.InstallPictures(ctx, dir) })
	}
	if err == nil {
		env.note("Installed llama.cpp's library for pictures in %s.", dir)
	}
	return err
}

// offerEngine asks whether to install the named engine, if that is missing and a user is at the terminal. When it cannot
// ask, it does nothing, and the first chat's error says how to install the engine.
func offerEngine(ctx context.Context, env *environment, name string) error {
	needed := name == manifest.EngineLlama && env.node.engine.isMissing()
	canOffer := env.whyStopped() == "" && env.canAsk()
	if !needed || !canOffer {
		return nil
	}
	answer, err := env.ask(ctx, "This model runs on llama.cpp "+libs.Release+". Download it now (up to 25 MB)? [Y/n] ")
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil || !strings.HasPrefix("yes", answer):
		_, missing := libs.Find(env.node.engine.dir)
		return missing
	}
	return installEngine(ctx, env, engineInstall{})
}

// offerEngineFor is like offerEngine, for whichever engine runs a file.
func offerEngineFor(ctx context.Context, env *environment, path string) error {
	model, err := gguf.OpenModel(path)
	if err != nil {
		return err
	}
	defer model.Close()
	return offerEngine(ctx, env, manifest.EngineFor(model))
}
