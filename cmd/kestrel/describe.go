package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func newDescribeCommand(env *environment) *cobra.Command {
	var given catalog.About
	cmd := &cobra.Command{
		Use:   "describe MODEL",
		Short: "Say what a model is for, and under which licence",
		Long: `Describe signs a model's description or licence into the catalogue, for kestrel show and the swarm's public page.
Until then they are whatever the GGUF file says. They carry over when the model is published again.`,
		Example: `  kestrel describe qwen3 --description "Good at code." --license Apache-2.0`,
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			changed := cmd.Flags().Changed
			if !changed("description") && !changed("license") {
				return errors.New("give --description, --license or both")
			}
			folder, err := env.dir.OpenOperatorToSign()
			if err != nil {
				return err
			}
			return folder.Describe(args[0], func(about *catalog.About) {
				if changed("description") {
					about.Description = given.Description
				}
				if changed("license") {
					about.License = given.License
				}
			})
		},
	}
	cmd.Flags().StringVar(&given.Description, "description", "", "one line of `text`")
	cmd.Flags().StringVar(&given.License, "license", "", "the licence's `name`, or its address")
	return cmd
}
