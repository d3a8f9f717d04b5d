package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func newCatchUpCommand(env *environment) *cobra.Command {
	var dryRun bool
	var keep publish.Side
	var keepReleases, undoReleases []string
	var root rootFlag
	cmd := &cobra.Command{
		Use:   "catch-up",
		Short: "Give a restored operator's folder the swarm's newer changes",
		Long: `After a restore from a backup or a snapshot, kestrel host serves the swarm's newer changes, but nothing is
signed until you have accepted them. Catch-up prints those, and accepts them as yours. Start kestrel host
first, and wait until volunteers have connected.

If you have signed changes in the restored folder meanwhile, catch-up joins them with the swarm's. Where both
have replaced or withdrawn the same model, the swarm's change stays. Joining needs the root key if both have
changed the trackers or the signing key, or if the swarm's signing key is not in the folder.

With --keep, only one side's changes stay. But an invite that either side has revoked stays revoked, and a
seed or a tracker that either side has removed stays removed, unless the swarm would be left with no
tracker. If the swarm has declared a theft since the backup, only --keep swarm is possible, and it also
keeps the trackers that you have added. If the swarm itself has split, catch-up prints a name for each side,
which --keep takes too.

If the folder is over 256 changes old, the swarm may have undone its last changes, or never have had them.
Catch-up then lists those, and --keep all makes them again.

Changes that were signed with a key which rotate-key has retired are taken only with --keep both or --keep
swarm. Dismiss them with --keep mine.

Kestrel cannot tell your own changes from those of someone who has stolen the signing key. So look at them
with --dry-run first, and if they are not yours, run kestrel rotate-key --stolen instead.`,
		Example: "  kestrel catch-up --dry-run\n  kestrel catch-up",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, swarm, err := env.openWithSwarm(cmd.Context())
			if err != nil {
				return err
			}
			stands := make(map[string]bool)
			for _, name := range keepReleases {
				stands[name] = true
			}
			for _, name := range undoReleases {
				if stands[name] {
					return fmt.Errorf("give %s to --keep-release or to --undo-release, and not to both", name)
				}
				stands[name] = false
			}
			done, err := root.of(folder).WithReleases(stands).CatchUp(keep, dryRun)
			if err != nil {
				return root.explain(err)
			}
			switch {
			case !done.WasBehind && !swarm.Answered():
				return errors.New("no tracker answers, so nothing shows whether this folder is behind; start `kestrel host`, and wait until volunteers have connected")
			case !done.WasBehind:
				env.note("This folder has every change that the trackers have heard of. They hear only from the volunteers who have connected.")
			case dryRun && done.ByRetiredKey:
				env.note("A retired key has signed changes that this folder lacks. Take them only if they are yours, with --keep both; otherwise dismiss them with --keep mine.")
			case !dryRun:
				if _, err := folder.Signer(); err == nil {
					if err := hosting.ReclaimFirstPlace(env.dir, folder); err != nil {
						env.note("Another machine's seed is listed first, and so counts as the server's. If it should not, remove it with `kestrel seeds --remove`: %v", err)
					}
					announceCatalog(cmd.Context(), env, folder)
				}
				defer tellWhatIsMissing(env, folder)
			}
			for _, conflict := range done.Conflicts {
				env.note("%s", conflict)
			}
			return env.report(done, func(w io.Writer) {
				if len(done.Folder) > 0 {
					fmt.Fprintf(w, "In this folder:\n  %s\n", strings.Join(done.Folder, "\n  "))
				}
				if len(done.Swarm) > 0 {
					fmt.Fprintf(w, "In the swarm:\n  %s\n", strings.Join(done.Swarm, "\n  "))
				}
			})
		},
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print the changes, and do not make them")
	cmd.Flags().StringVar((*string)(&keep), "keep", "", "whose changes to keep: `both`, all, mine or swarm (default both, without those of a retired key)")
	cmd.Flags().StringArrayVar(&keepReleases, "keep-release", nil, "keep the release of this `model`, if catch-up asks about it")
	cmd.Flags().StringArrayVar(&undoReleases, "undo-release", nil, "take back the release of this `model`, if catch-up asks about it")
	root.declare(cmd)
	env.declareJSON(cmd)
	return cmd
}

// tellWhatIsMissing names what the catalogue lists, but the folder has no files for.
func tellWhatIsMissing(env *environment, folder *publish.Folder) {
	if _, err := folder.Signer(); err != nil {
		env.note("The swarm's signing key is not in this folder. Make a new one with `kestrel rotate-key`.")
	}
	if _, err := folder.Snapshot(); err != nil {
		env.note("%v", err)
	}
	noteNamelessInvites(env, folder)
}
