package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/engine/sample"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newPublishCommand(env *environment) *cobra.Command {
	var p publisher
	cmd := &cobra.Command{
		Use:   "publish FILE-or-URL",
		Short: "Add a GGUF model to your swarm",
		Long: `Publish adds a model to your swarm, replacing any model of the same name. It cuts the model into slices and
signs their hashes. A running swarm offers a new model at once, and a new version as soon as the seed can serve
it. The seed serves from FILE itself, so leave the file where it is. For a model in several parts, name any one.

For a model that sees pictures, give its projector with --mmproj, as a file or a URL. That is published in the
same change, as NAME-mmproj, and a volunteer fetches it only when a chat first has a picture.

With --staged, donors copy the model, but nobody is offered it until you run kestrel release. Any version that
it is to replace goes on answering. It is no secret meanwhile: donors can read what they hold.

Publish also signs a usage profile, which tells the swarm which weights are used most before anyone has
chatted. To make it, publish runs six short chats with FILE, for ten minutes at most, if this machine can run
the model. With --imatrix it takes the profile from llama.cpp's importance matrix instead, which also works
with a URL.

Given a URL, publish reads the model from that web server, without saving it, and signs the URL too. It
reads it twice, to rule out a damaged download, unless the server states its SHA-256 as Hugging Face does.
Volunteers then download from that server whatever they cannot get from each other, and the seed uploads no
weights. Plain HTTP is refused, unless the server is on this machine's own network or you give --trust-http.

For a model on Hugging Face, give hf:OWNER/REPO:QUANTISATION, hf:OWNER/REPO/FILE, or the address of its page.
The default quantisation is Q4_K_M. Publish uses the repository's current commit; write REPO@REVISION for
another. For a gated model, set HF_TOKEN. Your token is never sent to the swarm, so each volunteer needs their
own.

A member whose invite the operator has made with --publishes can publish a file too, while kestrel donate is
running on its machine, which serves the weights. It can also release and withdraw those names.`,
		Example: `  kestrel publish Qwen3-30B-A3B-Q4_K_M.gguf --name qwen3
  kestrel publish hf:Qwen/Qwen3-30B-A3B-GGUF:Q4_K_M --name qwen3
  kestrel publish https://example.org/models/qwen3.gguf`,
		Args: takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !env.dir.RunsSwarm() {
				s, err := newSubmitter(cmd.Context(), env)
				if err != nil {
					return err
				}
				return s.publish(cmd.Context(), &p, args[0])
			}
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			was, _ := folder.Catalog() // Publishing reports a catalogue that cannot be read.
			m, err := p.publish(cmd.Context(), folder, args[0])
			if err != nil {
				return err
			}
			if _, passedOn := hosting.AwaitSeed(cmd.Context(), env.dir, folder); !passedOn {
				env.note("The swarm will hear of it from the seed, which is not running yet, is paused or is out of reach.")
			}
			if !p.staged {
				noteStaged(env, folder, m.Name)
			}
			return env.report(m, func(w io.Writer) {
				if p.staged {
					fmt.Fprintf(w, "Staged %s: %s in %d slices. `kestrel release %[1]s --when-ready` offers it once donors hold enough copies.\n",
						m.Name, units.Bytes(m.Bytes), m.Slices)
				} else {
					fmt.Fprintf(w, "Published %s: %s in %d slices. `kestrel status` shows when donors hold enough copies of it.\n",
						m.Name, units.Bytes(m.Bytes), m.Slices)
				}
				if replaced, had := was.Named(m.Name); had && replaced.Manifest != m.Manifest && !p.staged {
					fmt.Fprintln(w, "Donors give up their copies of the version that this replaces wherever the new one needs the room, so its file may become the only copy. "+
						"Keep that file until you run `kestrel discard`.")
				}
				if m.URL != "" {
					fmt.Fprintf(w, "Its weights come from %s.\n", m.URL)
				}
			})
		},
	}
	p.declare(env, cmd)
	cmd.Flags().BoolVar(&p.staged, "staged", false, "let donors copy the model, but offer it to nobody until kestrel release")
	declareDropOlder(cmd)
	env.declareJSON(cmd)
	return cmd
}

// A publisher holds the flags that say how a model is published.
type publisher struct {
	env       *environment
	name      string
	chunk     units.Bytes
	profile   profileFlags
	trustHTTP bool
	staged    bool
	// withoutProjector means that the model may replace one that has a projector.
	withoutProjector bool
	// deferInto is set if the file must be a projector, which is then not signed yet.
	deferInto *publish.Pending
	// pendingProjector is the model's projector, and projector is its NAME@VERSION.
	pendingProjector *publish.Pending
	projector        string
}

func (p *publisher) declare(env *environment, cmd *cobra.Command) {
	p.env = env
	cmd.Flags().StringVar(&p.name, "name", "", "what users will call the model (default from the file's name)")
	cmd.Flags().Var(&p.chunk, "chunk", "the size of each chunk, which is the unit that peers request and verify (default 256KiB)")
	hideZeroDefaults(cmd, "chunk")
	cmd.Flags().BoolVar(&p.trustHTTP, "trust-http", false, "sign a model that comes over plain HTTP from outside this machine's own network")
	cmd.Flags().BoolVar(&p.withoutProjector, "no-mmproj", false, "replace a model that sees pictures with one that does not")
	p.profile.declare(cmd)
	env.node.engine.declare(cmd)
	env.node.engine.declareProjector(cmd)
}

// publishOne signs the file at a path or an address into the catalogue, and shows its progress.
func (p *publisher) publishOne(ctx context.Context, folder *publish.Folder, where string) (catalog.Model, error) {
	env := p.env
	status := progress.NewLine(env.stderr)
	defer status.Clear()
	cfg := env.node.engine.llamaConfig(env.quietLog())
	profiler, err := p.profile.profiler(where, cfg, status, env.note)
	if err != nil {
		return catalog.Model{}, err
	}
	download := env.meterDownload()
	defer func() {
		if err := download.Save(); err != nil {
			env.note("Kestrel %v.", err)
		}
	}()
	warned := false
	var roomChecked sync.Once
	var before *wire.Status
	var replaces string
	var blinds error
	was, _ := folder.Catalog() // Publishing reports a catalogue that cannot be read.
	m, err := node.Publish(ctx, folder, where, publish.Options{
		Name: p.name, ChunkBytes: int(p.chunk), Profiler: profiler, TrustHTTP: p.trustHTTP, Staged: p.staged, Projector: p.projector,
		Defer: p.deferInto, With: p.pendingProjector, Allow: download.Allow, Received: download.Receive,
		Check: func(ctx context.Context, model gguf.Model) error {
			switch err := model[0].CheckProjector(); {
			case p.deferInto != nil:
				return err
			case err == nil:
				return errors.New("the file is a projector; give the model's main GGUF file, and this one after --mmproj")
			case blinds != nil:
				return blinds
			}
			// Such a model is still published, since volunteers may have a newer kestrel, and can export it for other programs.
			if err := checkArchitecture(model); err != nil && !warned {
				warned = true
				env.note("Volunteers with this version of Kestrel will not be able to chat with the model: %v.", err)
			}
			if err := sample.Check(ctx, cfg, model); err != nil {
				return fmt.Errorf("the model is not published, because no volunteer could run it: %w", err)
			}
			return nil
		},
		Sized: func(name string, bytes int64) {
			blinds = p.checkKeepsSight(was, name)
			replaces = name
			if p.staged { // It replaces only a staged version.
				replaces = placement.StagedName(name)
			}
			roomChecked.Do(func() { before = noteLackFor(ctx, env, bytes, replaces) })
		},
		Progress: func(done, total int64) {
			status.Show(fmt.Sprintf("hashing · %s of %s", units.Bytes(done), units.Bytes(total)))
		},
		Waiting: func(wait time.Duration) {
			status.Clear()
			env.note("The web server is busy or limits this machine's requests, so Kestrel waits %v for it.", wait.Round(time.Second))
		},
		Retrying: func(err error) {
			status.Clear()
			env.note("The web server cannot be read (%v). Kestrel goes on trying for an hour. If you stop it, the same command goes on from here.", err)
		},
		Rereading: func() {
			status.Clear()
			env.note("Kestrel cannot check this download against a hash from the web server, so it reads the model a second time to compare.")
		},
	})
	if _, known := was.Model(m.ID()); err == nil && before != nil && !known {
		replaced, _ := was.Named(replaces)
		advise := func(old oldVersions) string { return publishAdvice(before, m, replaces, replaced, old) }
		if advice := adviseOnOldVersions(ctx, env, was.Root, advise); advice != "" {
			status.Clear()
			env.note("%s", advice)
		}
	}
	return m, err
}

// checkArchitecture returns an error if no engine of this program knows a model's architecture.
func checkArchitecture(model gguf.Model) error {
	name, _ := model[0].Metadata.String(gguf.KeyArchitecture)
	if name == manifest.SynthArchitecture {
		return nil
	}
	return libs.CheckArchitecture(name)
}
