package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func newPublishCommand(env *environment) *cobra.Command {
	var p publisher
	cmd := &cobra.Command{
		Use:   "publish FILE-or-URL",
		Short: "Sign a GGUF model into the catalogue",
		Long: `Publish cuts a model into slices and signs their hashes, replacing any model of the same name.
A running swarm picks it up at once. The seed serves from FILE itself, so leave it where it is.
For a model in several parts, name any one of them.

It also signs a usage profile, from which the swarm knows the popular weights before anyone has chatted. For that
it holds six short chats with FILE, for ten minutes at most, if this machine can run the model. --imatrix takes the
profile from llama.cpp's importance matrix instead, which also works with a URL.

Given a URL, it reads the model once from that web server, keeps none of it, and signs the address too.
Volunteers then fetch from there whatever they cannot get from each other, and the seed uploads no weights.
hf:OWNER/REPO:QUANTISATION or hf:OWNER/REPO/FILE is a model on Hugging Face, and so is the address of its page there.
With no quantisation it takes Q4_K_M. The model is pinned to the present commit; write REPO@REVISION for another.
For a gated model, set HF_TOKEN. It never goes to the swarm: each volunteer uses their own.`,
		Example: `  kestrel publish Qwen3-30B-A3B-Q4_K_M.gguf --name qwen3
  kestrel publish hf:Qwen/Qwen3-30B-A3B-GGUF:Q4_K_M --name qwen3
  kestrel publish https://example.org/models/qwen3.gguf`,
		Args: takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := env.dir.OpenOperatorToSign()
			if err != nil {
				return err
			}
			m, err := p.publish(cmd.Context(), folder, args[0])
			if err != nil {
				return err
			}
			return env.report(m, func(w io.Writer) {
				fmt.Fprintf(w, "Published %s: %s in %d slices. `kestrel status` tells when it is ready to announce.\n",
					m.Name, units.Bytes(m.Bytes), m.Slices)
				if m.URL != "" {
					fmt.Fprintf(w, "Its weights come from %s.\n", m.URL)
				}
			})
		},
	}
	p.declare(env, cmd)
	env.declareJSON(cmd)
	return cmd
}

// A publisher holds the flags that say how a model is published.
type publisher struct {
	env     *environment
	name    string
	chunk   units.Bytes
	profile profileFlags
}

func (p *publisher) declare(env *environment, cmd *cobra.Command) {
	p.env = env
	cmd.Flags().StringVar(&p.name, "name", "", "what users will call the model (default from the file's name)")
	cmd.Flags().Var(&p.chunk, "chunk", "the size of the pieces that are verified alone (default 256KiB)")
	hideZeroDefaults(cmd, "chunk")
	p.profile.declare(cmd)
	env.node.engine.declare(cmd)
}

// publish signs the model at a path or an address into the catalogue, and shows its progress.
func (p *publisher) publish(ctx context.Context, folder *publish.Folder, where string) (catalog.Model, error) {
	env := p.env
	status := progress.NewLine(env.stderr)
	defer status.Clear()
	profiler, err := p.profile.profiler(where, env.node.engine.llamaConfig(env.quietLog()), status, env.note)
	if err != nil {
		return catalog.Model{}, err
	}
	return node.Publish(ctx, folder, where, publish.Options{
		Name: p.name, ChunkBytes: int(p.chunk), Profiler: profiler,
		Progress: func(done, total int64) {
			status.Show(fmt.Sprintf("hashing · %s of %s", units.Bytes(done), units.Bytes(total)))
		},
		Rereading: func() {
			status.Clear()
			env.note("The server gives no strong ETag, so the model is read again to make sure that it has not changed meanwhile.")
		},
	})
}
