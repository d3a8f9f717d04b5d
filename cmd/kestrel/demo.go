package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/demo"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/engine/reference"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/units"
)

const (
	demoPrompt = "Why do kestrels hover?"
	demoTokens = 32
)

func newDemoCommand(env *environment) *cobra.Command {
	var (
		cfg  demo.Config
		stay bool
	)
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a whole swarm on this machine, and chat with it",
		Long: `Demo starts a tracker, a seed and six donors on this machine, each as its own process, and publishes a model
to them. A chatter with an empty disk then answers a prompt, and its reply is compared with the reply from the
full model file. A release of Kestrel uses the tiny trained model that comes with it. Any other build
generates a synthetic model, and needs about 2 GB of disk.

With --json, the demo does not chat. It uses the synthetic model, prints one line that describes the swarm,
and keeps running until you press Ctrl-C.`,
		Example: "  kestrel demo\n  kestrel demo --stay --file models/fledgling.gguf",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cfg.Program, err = os.Executable()
			if err != nil {
				return err
			}
			_, err = libs.Find("")
			canRunBundled := err == nil && !env.json
			if cfg.File == "" && canRunBundled {
				cfg.File = demo.BundledModel(cfg.Program)
			}
			if cfg.Dir == "" {
				cfg.Dir, err = os.MkdirTemp("", "kestrel-demo-")
				if err != nil {
					return err
				}
				defer os.RemoveAll(cfg.Dir)
			}
			cfg.IsSetting = func(entry string) bool {
				variable, _, _ := strings.Cut(entry, "=")
				return isSetting(cmd.Root(), settings.NameOf(variable))
			}
			return runDemo(cmd.Context(), env, cfg, stay)
		},
	}
	cmd.Flags().StringVar(&cfg.Dir, "dir", "", "keep the nodes' data and logs in this `folder` (default a temporary one)")
	cmd.Flags().StringVar(&cfg.File, "file", "", "publish this `GGUF` file instead of the demo's own model")
	cmd.Flags().BoolVar(&stay, "stay", false, "keep the swarm running after the chat, until you press Ctrl-C")
	env.declareJSON(cmd)
	return cmd
}

func runDemo(ctx context.Context, env *environment, cfg demo.Config, stay bool) error {
	cfg.Step = func(step string) {
		if !env.json {
			fmt.Fprintln(env.stdout, step+"…")
		}
	}
	if cfg.File != "" {
		if err := offerEngineFor(ctx, env, cfg.File); err != nil {
			return err
		}
	}
	swarm, err := demo.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer swarm.Close()

	if env.json {
		err = env.report(swarm, nil)
	} else {
		err = demoChat(ctx, env, swarm)
	}
	switch {
	case err != nil:
		return err
	case env.json:
	case stay:
		fmt.Fprintf(env.stdout, "\nChat at %s, and watch the swarm at %s. Or, in another terminal:\n\n  kestrel run --data %s %s\n\nCtrl-C stops it all.\n",
			swarm.Chatter().URL, swarm.Tracker().URL, swarm.Chatter().Data, swarm.Model)
	default:
		fmt.Fprintln(env.stdout, "\nTo chat with it yourself and watch the swarm, run the demo with --stay.")
		return nil
	}
	<-ctx.Done()
	return nil
}

// demoChat has the swarm's chatter answer a prompt, and checks its reply against the full file's.
func demoChat(ctx context.Context, env *environment, swarm *demo.Swarm) error {
	c, err := swarm.Client(ctx)
	if err != nil {
		return err
	}
	req := engine.Request{Messages: []engine.Message{{Role: "user", Content: demoPrompt}}, MaxTokens: demoTokens}
	req.Sampling.Recommended = true // The swarm and the full file sample alike, because both use this request's seed.
	// The full file's reply is computed before the swarm's, since a GPU may not have room for both at once.
	want, err := reference.Reply(ctx, swarm.File, env.node.engine.llamaConfig(env.quietLog()), req)
	if err != nil {
		return err
	}
	fmt.Fprintf(env.stdout, "\n>>> %s\n", demoPrompt)
	var got strings.Builder
	waiting := env.stderr
	if !progress.IsTerminal(waiting) {
		waiting = io.Discard // In a log file, a progress line would land in the middle of the reply.
	}
	status := progress.NewLine(waiting)
	began := time.Now()
	stop := status.Follow(ctx, c.Progress)
	_, err = c.Chat(ctx, swarm.Model, req, chatter.Callbacks{Piece: func(piece engine.Piece) error {
		got.WriteString(piece.Content)
		return status.Print(env.stdout, piece.Content)
	}})
	stop()
	took := time.Since(began)
	fmt.Fprint(env.stdout, "\n\n")
	if err != nil {
		return err
	}

	if got.String() != want {
		return errors.New("the swarm's reply differs from the reply of the full model file; please report this as a bug")
	}
	m, err := c.Show(ctx, swarm.Model)
	if err != nil {
		return err
	}
	fmt.Fprintf(env.stdout, "The reply equals the full file's, byte for byte.\nIn %.1f s the chatter fetched %d of %d slices: %s of %s.\n",
		took.Seconds(), m.LocalSlices, m.Slices, localShare(m), units.Bytes(m.Bytes))
	if m.Engine == manifest.EngineSynth {
		fmt.Fprintln(env.stdout, "The model is synthetic, for testing: its replies are meaningless words.")
	}
	return nil
}
