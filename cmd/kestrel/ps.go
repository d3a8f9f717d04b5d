package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func newPsCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ps",
		Short:   "List the models that are in memory, and any uploading after a chat",
		Example: "  kestrel ps",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			loaded := []inventory.Model{}
			err := withRunningChatter(cmd, env, func(c control.Chatter) error {
				models, err := c.List(cmd.Context())
				loaded = append(loaded, slices.DeleteFunc(models, func(m inventory.Model) bool { return !m.Loaded })...)
				return err
			})
			if err != nil {
				return err
			}
			result := map[string]any{"models": loaded}
			_, until, lingers := volunteer.FindLingering(cmd.Context(), env.dir)
			if lingers {
				result["sharing_until"] = until
			}
			return env.report(result, func(w io.Writer) {
				fmt.Fprintln(w, "NAME\tRAM\tCONTEXT\tUNLOADS\tRUNS ON")
				for _, m := range loaded {
					r := m.Running
					fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\n", m.Ref(), units.Bytes(r.MemoryBytes), r.ContextTokens, unloadWords(r), cmp.Or(r.Device, "-"))
				}
				if lingers {
					fmt.Fprintf(w, "\nAfter your last chat, Kestrel goes on uploading for another %s. `kestrel stop` ends that.\n", time.Until(until).Round(time.Second))
				}
			})
		},
	}
	env.declareJSON(cmd)
	return cmd
}

func unloadWords(r inventory.Running) string {
	switch {
	case r.Chats == 1:
		return "in use by a chat"
	case r.Chats > 1:
		return fmt.Sprintf("in use by %d chats", r.Chats)
	case r.UnloadsAt.IsZero():
		return "never"
	}
	return fmt.Sprint("in ", time.Until(r.UnloadsAt).Round(time.Second))
}

// withRunningChatter calls use with the chatter of the kestrel that is running on the data folder. If none is running, no model
// is in memory, and it does nothing.
func withRunningChatter(cmd *cobra.Command, env *environment, use func(control.Chatter) error) error {
	if running, ok := control.Find(cmd.Context(), string(env.dir)); ok {
		return use(running)
	}
	if node.InUse(string(env.dir)) {
		return fmt.Errorf("the data folder %s is %w, which does not answer other commands; its models leave the memory when it ends", env.dir, node.ErrInUse)
	}
	return nil
}
