package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func newGenerateCommand() *cobra.Command {
	spec := synth.DefaultSpec()
	sliceBytes := units.Bytes(spec.SliceBytes)
	denseBytes := units.Bytes(spec.DenseBytes)
	cmd := &cobra.Command{
		Use:   "generate FILE",
		Short: "Write a synthetic model, for trying a swarm out",
		Long: `Generate writes a synthetic GGUF model, which has the layout of a real mixture-of-experts model and picks its
experts in a similar way. Its replies are meaningless words. But they depend on every byte of the weights that
they use, and are the same on any machine, so they show whether a swarm delivers the right bytes.`,
		Example: "  kestrel generate synth.gguf\n  kestrel generate --layers 4 --experts 16 --slice 21MB small.gguf",
		Args:    takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			spec.SliceBytes = int(sliceBytes)
			spec.DenseBytes = int(denseBytes)
			spec.Routing.Hot = min(spec.Routing.Hot, spec.Experts)
			return synth.Generate(args[0], spec)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&spec.Layers, "layers", spec.Layers, "the number of layers")
	flags.IntVar(&spec.Experts, "experts", spec.Experts, "the number of experts in a layer")
	flags.IntVar(&spec.TopK, "top-k", spec.TopK, "how many of a layer's experts each token uses")
	flags.Var(&sliceBytes, "slice", "the size of an expert")
	flags.Var(&denseBytes, "dense", "the size of the weights that every token needs")
	flags.Float64Var(&spec.Routing.HotShare, "hot-share", spec.Routing.HotShare, "how often a token picks one of a layer's few popular experts, from 0 to 1")
	flags.Uint64Var(&spec.Seed, "seed", spec.Seed, "the random seed from which the weights are generated")
	return cmd
}
