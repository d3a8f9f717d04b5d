package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newRotateKeyCommand(env *environment) *cobra.Command {
	var stolen, stolenFolder, force bool
	var root rootFlag
	cmd := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace the signing key",
		Long: `Rotate-key uses the root key to authorise a new signing key, and deletes the old one. Use it when the signing
key is old, lost or stolen. Existing invites keep working. It then prints the public invite or, if you have
revoked that, the secret one that your own machines use.

The old key is also retired if a tracker that has caught up confirms this folder. Otherwise the swarm may have
changes of yours under that key. In a folder that has been restored or moved, it waits up to 40 s for that.

With --stolen, the swarm goes back to the catalogue in this data folder, which undoes whatever the thief has
signed with this key or any earlier one. The trackers stay as the root key last set them. Any other version of
a model then runs only for a user who asks for it as MODEL@VERSION.

With --stolen-folder, for a thief who has copied the whole data folder, it also gives this machine's tracker
and seed new keys, removes every other seed, and revokes every named invite. Restart kestrel host afterwards.`,
		Example: "  kestrel rotate-key --root /media/usb/root.pem\n  kestrel rotate-key --stolen --root /media/usb/root.pem",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, swarm, err := env.openWithSwarm(cmd.Context())
			if err != nil {
				return err
			}
			folder = root.of(folder)
			// Keys that an interrupted command has left may have been stolen since, so they are put in place and then replaced too.
			if finished, err := hosting.FinishReplacingKeys(env.dir); err != nil {
				return err
			} else if finished {
				env.note("An earlier command was interrupted, and the keys that it made for this server are now in place.")
			}
			copies := swarm.Collect()
			before, _ := folder.Catalog() // It has just been read.
			switch {
			case !stolen && !stolenFolder:
				err = rotateKey(cmd.Context(), env, folder, swarm)
			case !force && stolenFolder && !swarm.Answered():
				return errors.New("no tracker answers, so no volunteer would hear of the new keys, and each would need a new invite; " +
					"start `kestrel host`, wait until volunteers have connected, and try again, or add --force")
			case !force && len(copies) == 0:
				return errors.New("this machine has never heard from the swarm, which may have a later key that a new one would not overrule; " +
					"start `kestrel host`, wait until volunteers have connected, and try again, or add --force")
			default:
				err = publish.AnswerTheft(folder, hosting.SeedID(env.dir))
			}
			if err != nil {
				return root.explain(err)
			}
			announceCatalog(cmd.Context(), env, folder)
			if after, err := folder.Catalog(); err == nil && !reflect.DeepEqual(after.Trackers, before.Trackers) {
				env.note("The swarm had changes of trackers that this folder lacked, and they have been kept. Check `kestrel trackers`.")
			}
			if stolenFolder {
				if err := replaceStolenFolder(cmd.Context(), env, folder, swarm.Trackers()); err != nil {
					return fmt.Errorf("the signing key has been replaced, but run this command again for the rest: %w", err)
				}
			}
			if stolen || stolenFolder {
				env.note("Each node that hears of the new key goes back to the catalogue in this folder. If the folder was restored, or the thief could write to it, " +
					"check `kestrel list`, `kestrel ban`, `kestrel seeds`, `kestrel trackers` and `kestrel invite --list`.")
			}
			return reportOwnInvite(env, folder)
		},
	}
	cmd.Flags().BoolVar(&stolen, "stolen", false, "also undo everything that a thief has signed with any earlier key")
	cmd.Flags().BoolVar(&stolenFolder, "stolen-folder", false, "like --stolen, and also replace this machine's tracker and seed keys, and revoke the named invites")
	cmd.Flags().BoolVar(&force, "force", false, "replace a stolen key although this machine cannot hear from the swarm")
	root.declare(cmd)
	env.declareJSON(cmd)
	return cmd
}

// rotateKey replaces a signing key that was not stolen. The old key is retired only on the word of a tracker that has
// caught up, so a folder that looks restored gives one that is running the time for that.
func rotateKey(ctx context.Context, env *environment, folder *publish.Folder, swarm *datadir.Copies) error {
	const patience = hosting.CatchUpPatience
	undecided := func() bool { return folder.Unconfirmed() && folder.CheckCurrent() == nil }
	if undecided() && swarm.Answered() {
		env.note("Waiting up to %v for a tracker to catch up, since this folder has been restored or moved.", patience)
		for deadline := time.Now().Add(patience); undecided() && time.Now().Before(deadline); {
			if !ctxtime.Sleep(ctx, time.Second) {
				return context.Cause(ctx)
			}
		}
	}
	if err := folder.RotateKey(); err != nil {
		return err
	}
	if c, err := folder.Catalog(); err == nil && c.RetiredBefore < c.Epoch {
		env.note("The old key is replaced, but not retired, because no tracker that has caught up could confirm this folder. " +
			"So a change that is signed with the old key still makes your commands ask for `kestrel catch-up`. " +
			"To end that, run this command again while donors are connected and /healthz reports no problem.")
	}
	return nil
}

const afterStolenFolder = "Now restart `kestrel host`, so that the tracker and the seed use their new keys. Then make the named invites and enrolments again, and a new backup that has the two new identity.key files. " +
	"Volunteers who were offline, or used a named invite, need a new one. Donors must prove themselves to the new tracker, so their copies may not count for ten minutes."

// replaceStolenFolder replaces what a thief has of the data folder besides the signing key, and says what is left to do. It
// sends the catalogue to the trackers that are running, under the keys that they still have.
func replaceStolenFolder(ctx context.Context, env *environment, folder *publish.Folder, running []wire.Peer) error {
	// Volunteers must hear of the theft before their invites are revoked, and of the new keys before the old ones are gone.
	// One that the thief has banned needs time to redial.
	const hearingTime = 2 * wire.Heartbeat
	letThemHear := func(what string) {
		if len(running) > 0 {
			env.note("Waiting %v for the volunteers to hear of %s.", hearingTime, what)
			ctxtime.Sleep(ctx, hearingTime)
		}
	}
	if letThemHear("the theft"); ctx.Err() != nil {
		env.note("Only the signing key has been replaced. The stolen tracker, seed and invites still count, so run this command again.")
		return ctx.Err()
	}
	others, err := hosting.ReplaceNodesAndInvites(env.dir, folder)
	if err != nil {
		return err
	}
	if len(running) > 0 {
		announceCatalog(ctx, env, folder, running...)
	}
	letThemHear("the new keys")
	for _, t := range others {
		env.note("The tracker at %s is still trusted. If the thief may have its key, run: kestrel trackers --remove %x", strings.Join(t.Addrs, " "), t.ID[:])
	}
	env.note("%s", afterStolenFolder)
	c, _ := folder.Catalog() // It has just been saved.
	for _, m := range c.All() {
		if m.Publisher != "" {
			env.note("%s@%.12s was published with a publisher's invite, which the thief has had too. Withdraw it unless its publisher knows that version.", m.Name, m.Manifest)
		}
	}
	if c.HasPublicInvite() {
		env.note("The thief has the public invite too, and it still works. If the swarm is for invited people only, run `kestrel invite --revoke public`.")
	}
	for _, path := range []string{filepath.Join(env.dir.Operator(), publish.RootFile), successorKeyPath(env, c.Root)} {
		if _, err := os.Stat(path); err == nil {
			env.note("The root key is in the data folder, as %s. If the thief has that too, nothing can shut them out, and you must start a new swarm.", path)
		}
	}
	return nil
}

// rootFlag is the --root flag, which says where the swarm's root key is.
type rootFlag struct{ path string }

func (r *rootFlag) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.path, "root", "", "the `file` with the root key (default operator/root.pem in the data folder)")
}

// of returns the operator's folder, set to read the root key from the flag's file if one was given.
func (r *rootFlag) of(folder *publish.Folder) *publish.Folder {
	if r.path == "" {
		return folder
	}
	return folder.WithRoot(r.path)
}

// explain adds advice to an error that says that the root key is missing.
func (r *rootFlag) explain(err error) error {
	if errors.Is(err, publish.ErrNoRoot) && r.path == "" {
		return fmt.Errorf("%w; say where it is with --root FILE", err)
	}
	return err
}
