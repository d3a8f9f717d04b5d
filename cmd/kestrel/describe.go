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
		Long: `Describe sets the description or the licence that kestrel show and the swarm's public page give for a model.
Until you set them, they are taken from the GGUF file. They are kept when you publish the model again.`,
		Example: `  kestrel describe qwen3 --description "Good at code." --license Apache-2.0`,
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			changed := cmd.Flags().Changed
			if !changed("description") && !changed("license") {
				return errors.New("there is nothing to change; give --description, --license or both")
			}
			folder, err := env.openToSign(cmd.Context())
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
	cmd.Flags().StringVar(&given.Description, "description", "", "one line of `text` that says what the model is for")
	cmd.Flags().StringVar(&given.License, "license", "", "the `name` of the model's licence, or its URL")
	declareDropOlder(cmd)
	return cmd
}
