package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

// enrolFrom enrols every donor that a file names, and prints their invites.
func enrolFrom(cmd *cobra.Command, env *environment, path string) error {
	text := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		text = file
	}
	names, err := publish.ReadDonorNames(text)
	if err != nil {
		return fmt.Errorf("nobody was enrolled from %s: %w", path, err)
	}
	folder, err := env.openToSign(cmd.Context())
	if err != nil {
		return err
	}
	invites, err := folder.EnrolAll(names)
	if err != nil {
		return err
	}
	if err := announceEnrolment(cmd.Context(), env, folder); err != nil {
		return err
	}
	byName := make(map[string]string, len(names))
	for i, name := range names {
		byName[name] = invites[i].String()
	}
	return env.report(map[string]any{"invites": byName}, func(w io.Writer) {
		for _, name := range names {
			fmt.Fprintln(w, name, byName[name])
		}
	})
}
