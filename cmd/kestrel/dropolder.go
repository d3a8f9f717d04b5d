package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
)

const dropOlderFlag = "drop-older"

// declareDropOlder gives a command that can make the catalogue grow the flag that consentToDropOlder reads.
func declareDropOlder(cmd *cobra.Command) {
	cmd.Flags().Bool(dropOlderFlag, false, "make the change even if members of protocol 14 must then upgrade")
}

// consentToDropOlder returns an error unless the swarm may leave protocol 14 behind. The operator is asked unless no such member is in it.
func consentToDropOlder(ctx context.Context, env *environment, swarm *datadir.Copies, reason error) error {
	if given, _ := env.cmd.Flags().GetBool(dropOlderFlag); given { // A command without the flag has not been given it.
		return nil
	}
	doubt := swarm.CheckNoOlderMembers()
	if doubt == nil {
		env.note("From now on, %v. None is online, and any that comes will be told to upgrade.", reason)
		return nil
	}
	if env.canAsk() {
		env.note("Warning: %v, and %v.", reason, doubt)
		if answer, _ := env.ask(ctx, "Go on, and have them told to upgrade? [y/N] "); strings.HasPrefix(answer, "y") {
			return nil
		}
	}
	return fmt.Errorf("nothing was changed, because %w, and %w; `kestrel status` lists the versions. Have them upgrade first, or add --%s", reason, doubt, dropOlderFlag)
}
