package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/localfiles"
	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newServeCommand(env *environment) *cobra.Command {
	var files []string
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Offer the swarm's models to chat programs, and on a chat page",
		Long: `Serve offers a chat page in your browser, and answers programs that are made for OpenAI's, Anthropic's or
Ollama's API. It stays connected to the swarm between chats. While it runs, other kestrel commands on the same
data folder work through it, and use its settings. If this machine has not joined a swarm, the page asks for an
invite.

With --file, serve offers complete GGUF files on this machine instead, each under its file's name, and joins no
swarm. Other commands do not work through it then. --mmproj is the projector of the first file.`,
		Example: "  kestrel serve\n  kestrel serve --http 0.0.0.0:8080 --api-key SECRET\n  kestrel serve --http localhost:11434   # in Ollama's place",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case files != nil:
				return serveFiles(cmd.Context(), env, files)
			case env.node.engine.projector != "":
				return errProjectorNeedsFile
			}
			return runVolunteer(cmd.Context(), env, runServe)
		},
	}
	cmd.Flags().StringArrayVar(&files, "file", nil, "offer this full local `GGUF` file, without any swarm; may be repeated")
	env.node.engine.declareProjector(cmd)
	env.node.declareChatter(cmd)
	declareAPIFlags(env, cmd)
	return cmd
}

// declareAPIFlags declares the flags of the commands that serve the chat APIs.
func declareAPIFlags(env *environment, cmd *cobra.Command) {
	declareDaemonFlags(env, cmd, volunteerHTTP)
	cmd.Flags().StringVar(&env.http.origins, "allow-origin", "", "let web pages from these `sites` use the chat APIs, such as https://chat.example,chrome-extension://*")
	cmd.Flags().Var(typedOnce{&env.node.preload, env}, "preload", "fetch these models before their release, while your connection is idle and if they fit, as in --preload qwen3,glm")
	settings.Declare(cmd.Flags(), "allow-origin", "preload")
}

// serveFiles serves the chat page and the chat APIs for local files, until the command is stopped.
func serveFiles(ctx context.Context, env *environment, paths []string) error {
	models, err := localfiles.Open(paths, env.llamaWithPresets(env.daemonLog()))
	if err != nil {
		return err
	}
	defer models.Close()
	if err := offerEngineFor(ctx, env, paths[0]); err != nil {
		return err
	}
	var names []string
	var talkers []catalog.Model
	list, _ := models.List(ctx)
	for _, m := range list {
		names = append(names, m.Name)
		if m.Facts.Purpose == gguf.Chat {
			talkers = append(talkers, m.Model)
		}
	}
	mux := http.NewServeMux()
	mux.Handle("/", web.Files(talkers, mux))
	monitor.Mount(mux, monitor.Always())
	httpd.MountAPIs(mux, presets.Offer(models, env.dir.PresetsFile()))
	server, err := env.http.listen(volunteerHTTP, mux)
	if err != nil {
		return err
	}
	defer server.Close()
	err = env.report(started{Role: wire.Chatter.String(), URL: server.URL()}, func(w io.Writer) {
		fmt.Fprintf(w, "Offering %s. The chat page is at %[2]s.\nPoint chat programs at %[2]s/v1. Ctrl-C stops it.\n", strings.Join(names, ", "), server.URL())
	})
	if err == nil {
		<-ctx.Done()
	}
	return err
}

func runServe(ctx context.Context, env *environment) (err error) {
	if _, err := env.invite(); errors.Is(err, datadir.ErrNotJoined) {
		if err := awaitInvite(ctx, env); err != nil || ctx.Err() != nil {
			return err
		}
	}
	p, ctx, err := env.openVolunteer(ctx, env.daemonLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	n, err := p.StartChatter(ctx)
	if err != nil {
		return err
	}
	defer closeInto(&err, n)
	n.ResumeIdle()
	tellOfUploads(env)
	return serveVolunteer(ctx, env, p, n, func() (*node.Chatter, error) { return n, nil }, monitor.Always(n))
}

// serveVolunteer serves the volunteer's page, the chat APIs and the control socket until node n fails or the command is
// stopped.
func serveVolunteer(ctx context.Context, env *environment, p *volunteer.Process, n node.Member, chatter func() (*node.Chatter, error), running monitor.Nodes) error {
	openImports := sync.OnceFunc(func() {
		if env.dir.HasImports() {
			_, _ = chatter() // Only a chatter knows what is in the owner's files. If it cannot start, the page shows the rest.
		}
	})
	shown := func() []node.Member {
		openImports()
		return running()
	}
	mux := site(web.Volunteer(shown, p.Traffic), running)
	env.donation.betweenReplies = p.BetweenReplies
	web.Controls{
		API: mux, Replies: env.donation.replies, Chatter: chatter,
		Settings: func(ctx context.Context) (map[string]string, error) {
			status, err := p.Status(ctx)
			return status.Settings, err
		},
		Change: func(ctx context.Context, name, value string) error {
			return changeSetting(ctx, env, name, value, false)
		},
		Overrides: env.overrides(),
		Donation:  env.donation,

		InstallEngine: func(ctx context.Context) error { return installEngine(ctx, env, engineInstall{}) },
		LacksEngine:   env.node.engine.isMissing,
	}.Mount(mux)
	httpd.MountAPIs(mux, p.Backend(running, chatter))
	// The control socket must open before the page does, because the page changes settings through it, as other commands do.
	defer p.OfferControl(func() (control.Chatter, error) { return chatter() }).Close()
	server, err := env.http.listen(volunteerHTTP, mux)
	if err != nil {
		return err
	}
	defer server.Close()
	if ctx, err = env.donation.serving(ctx, server.URL()); err != nil {
		return err
	}
	return stayUp(ctx, env, n, server, fmt.Sprintf("Point chat programs at %s/v1. Ctrl-C stops it.", server.URL()))
}
