package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func newExportCommand(env *environment) *cobra.Command {
	var move bool
	cmd := &cobra.Command{
		Use:   "export MODEL FILE",
		Short: "Write a model's GGUF file, for use with other programs",
		Long: `Export writes an exact copy of the GGUF file that was published, downloading whatever this machine lacks. It
overwrites FILE, unless that is another model or version, which you must delete first. A model that was published
in several parts is written as FILE-00001-of-0000N.gguf and so on, and FILE itself must then not exist.

The weights are then on your disk twice. With --move they leave the cache as they are written, so little free
space is needed, and Kestrel goes on chatting and uploading from FILE, which must be a new name. If a move is
interrupted, keep FILE and run the same command again.`,
		Example:           "  kestrel export synth synth.gguf\n  kestrel export --move synth synth.gguf",
		Args:              takes(2, 2),
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			if writesTo(env.stdout, args[1]) || writesTo(env.stderr, args[1]) {
				return fmt.Errorf("%s is where this command prints its messages; give the name of the file to write, such as model.gguf", args[1])
			}
			path := args[1]
			err := chatter.CheckNamesFile(path)
			if !move { // A move writes through a link.
				path, err = chatter.ExportPath(path)
			}
			if err != nil {
				return err
			}
			ctx := cmd.Context()
			return withChatter(ctx, env, func(c control.Chatter) error {
				model, err := withoutPreset(ctx, env, c, args[0])
				if err != nil {
					return err
				}
				stop := progress.NewLine(env.stderr).Work(ctx, "exporting", c.Progress)
				export := c.Export
				if move {
					export = c.Move
				}
				exported, err := export(ctx, model, path)
				stop()
				if err != nil {
					return err
				}
				if m := exported.Model; m.Retired != "" {
					env.note("This is version %s, which the operator has %s.", m.Ref(), m.Retired)
				}
				if len(exported.SharedWith) > 0 {
					env.note("The weights that this model shares with %s stay in the cache too. `kestrel rm` frees them.", strings.Join(exported.SharedWith, ", "))
				}
				return env.report(exported, func(w io.Writer) {
					fmt.Fprintf(w, "Wrote %s (%s) to %s.\n", exported.Model.Ref(), units.Bytes(exported.Model.Bytes), strings.Join(exported.Paths, ", "))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&move, "move", false, "keep the weights only in FILE, and use them from there")
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}

// writesTo reports whether an output goes to the file at path.
func writesTo(output io.Writer, path string) bool {
	f, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	opened, openedErr := f.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}
