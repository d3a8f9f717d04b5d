//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/kestrel-commons/kestrel/lab/draw"
)

func newDraw() *cobra.Command {
	var (
		opts        draw.Options
		seed, seeds int64
		traces      string
	)
	cmd := &cobra.Command{
		Use:   "draw FOLDER",
		Short: "Write scenarios drawn at random from all that the format can say",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if traces != "" {
				if opts.Traces, err = tracesIn(traces); err != nil {
					return err
				}
			}
			if err := os.MkdirAll(args[0], 0o755); err != nil {
				return err
			}
			for i := range seeds {
				s, err := draw.Swarm(cmd.Context(), seed+i, opts)
				if err != nil {
					return err
				}
				text, err := yaml.Marshal(s)
				if err != nil {
					return err
				}
				path := filepath.Join(args[0], s.Name+".yaml")
				if err := os.WriteFile(path, text, 0o644); err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout(), path)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Int64Var(&seed, "seed", 1, "the number of the first swarm")
	flags.Int64Var(&seeds, "seeds", 1, "how many swarms to draw, counting up from that number")
	flags.Float64Var(&opts.MaxGB, "max-gb", 100, "the most that a swarm's chats may need together; more also allows more people")
	flags.StringVar(&traces, "traces", "", "a folder of recorded routing, which some of the models then replay")
	flags.BoolVar(&opts.Hard, "hard", false, "add thin, far, lossy and TCP-only links, heavy NAT, a host at home and deaths at the peak, for virtual links")
	return cmd
}

// tracesIn returns the absolute paths of the recordings in a folder.
func tracesIn(dir string) ([]string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	paths, err := filepath.Glob(filepath.Join(dir, "*.jsonl.gz"))
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("%s has no recordings, whose names end in .jsonl.gz; scripts/convert-traces writes them", dir)
	}
	return paths, err
}
