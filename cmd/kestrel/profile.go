package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/sample"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// profileFlags say where a model's usage profile comes from when it is published.
type profileFlags struct {
	none        bool
	imatrixPath string
}

func (f *profileFlags) declare(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.none, "no-profile", false, "skip the sample chats that find the most used weights; users' first chats will be slower")
	cmd.Flags().StringVar(&f.imatrixPath, "imatrix", "", "take the usage profile from this importance matrix `file`, made by llama-imatrix")
	cmd.MarkFlagsMutuallyExclusive("no-profile", "imatrix")
}

// profiler returns the function that makes a usage profile for the model at the path or URL where. It returns nil if the
// model is to be published without one.
func (f *profileFlags) profiler(where string, cfg llama.Config, status *progress.Line, note func(string, ...any)) (publish.Profiler, error) {
	if f.imatrixPath != "" {
		matrix, err := popularity.ReadImportanceMatrix(f.imatrixPath)
		if err != nil {
			return nil, err
		}
		return func(_ context.Context, m *manifest.Manifest) (popularity.Profile, error) {
			return matrix.Profile(m.Layout)
		}, nil
	}
	if f.none || httprange.IsRemote(where) {
		return nil, nil
	}
	return func(ctx context.Context, m *manifest.Manifest) (popularity.Profile, error) {
		files, err := gguf.OpenModel(where)
		if err != nil {
			return popularity.Profile{}, err
		}
		defer files.Close()
		chats, err := sample.Run(ctx, m, files, cfg, func(chat, chats int) {
			status.Show(fmt.Sprintf("finding the most used weights · sample chat %d of %d", chat+1, chats))
		})
		status.Clear()
		if errors.Is(err, gguf.ErrMalformed) {
			return popularity.Profile{}, fmt.Errorf("the model is not published, because nobody could run it: %w", err)
		}
		// Any other failure of the sample chats is only a warning, so that a machine that cannot run a model can still publish
		// it.
		cannotRun := err != nil && len(chats) == 0
		if cannotRun && ctx.Err() == nil {
			note("The sample chats failed, so the model is published without a usage profile, and users' first chats will be slower: %v", err)
		}
		return popularity.NewProfile(m.Len(), chats), ctx.Err()
	}, nil
}
