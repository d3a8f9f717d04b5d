package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// toldFile records that this data folder's user has been told that chatters upload.
const toldFile = "told-of-uploads"

// withChatter calls use with the chatter that is running on the data folder, or else with one of its own.
func (a *app) withChatter(ctx context.Context, use func(control.Chatter) error) error {
	invite, inviteErr := a.invite()
	if running, ok := control.Find(ctx, a.dataDir); ok {
		switch {
		case a.join != "" && inviteErr != nil:
			return inviteErr
		case a.join != "" && !bytes.Equal(running.Swarm(), invite.Key[:]):
			return fmt.Errorf("the data folder %s is %w, which has another invite", a.dataDir, node.ErrInUse)
		case len(a.typedSettings) > 0:
			a.note("Ignoring %s: the kestrel that is running on this data folder has its own settings.", strings.Join(a.typedSettings, ", "))
		}
		return use(running)
	}
	if inviteErr != nil {
		return inviteErr
	}
	lock, err := node.Lock(a.dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	n, err := node.Start(ctx, a.nodeConfig(wire.Chatter, invite, a.quietLog()))
	if err != nil {
		return err
	}
	err = use(n)
	return errors.Join(err, n.Close())
}

// tellOfUploads says, once for each data folder, that chatting also gives.
func (a *app) tellOfUploads() {
	path := filepath.Join(a.dataDir, toldFile)
	if _, err := os.Stat(path); err == nil {
		return
	}
	_ = os.WriteFile(path, nil, 0o600) // at worst it is said again
	a.note("While Kestrel runs, it also uploads the weights that it has to other volunteers.\n"+
		"Limit that with --max-upload 2Mbit, or max-upload = \"2Mbit\" in %s.", a.configPath)
}

// completeModel offers the catalogue's models for a command's first argument, and files for the rest.
func (a *app) completeModel(cmd *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	if a.configure(cmd) == nil {
		_ = a.withChatter(cmd.Context(), func(c control.Chatter) error { // no list is no completions
			models, err := c.List(cmd.Context())
			for _, model := range models {
				names = append(names, model.Ref())
			}
			return err
		})
	}
	slices.Sort(names)
	return names, cobra.ShellCompDirectiveNoFileComp
}

// localShare says how much of a model is on this machine.
func localShare(m node.Model) string {
	return fmt.Sprintf("%s (%.1f%%)", units.Bytes(m.LocalBytes), 100*float64(m.LocalBytes)/float64(m.Bytes))
}
