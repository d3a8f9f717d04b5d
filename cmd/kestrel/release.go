package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newReleaseCommand(env *environment) *cobra.Command {
	var whenReady bool
	cmd := &cobra.Command{
		Use:   "release MODEL",
		Short: "Offer a staged model to everyone",
		Long: `Release offers a model that you have published with --staged, in place of any model of the same name.

With --when-ready it first waits until every slice has three copies on donors that count. Keep the command
running until then, since it signs the release. If you stop it, the model stays staged. Until you have enrolled
donors, any member counts as one, so nobody has vouched for those copies. Keep the model's file.`,
		Example: "  kestrel release qwen3\n  kestrel release qwen3 --when-ready",
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var m catalog.Model
			var err error
			switch {
			case env.dir.RunsSwarm():
				if m, err = findStaged(env, args[0]); err == nil {
					err = releaseModel(cmd.Context(), env, m, whenReady)
				}
			case whenReady:
				err = errors.New("only the operator can use --when-ready; watch the copies with `kestrel status`, and then release the model without it")
			default:
				m, err = submitChange(cmd.Context(), env, publish.Release, args[0])
			}
			if err != nil {
				return err
			}
			return env.report(m, func(w io.Writer) { fmt.Fprintf(w, "Released %s.\n", m.Name) })
		},
	}
	cmd.Flags().BoolVar(&whenReady, "when-ready", false, "wait until donors hold three copies of every slice")
	env.declareJSON(cmd)
	return cmd
}

// findStaged returns the staged version of a model, provided that this folder could sign its release.
func findStaged(env *environment, name string) (catalog.Model, error) {
	folder, c, err := datadir.OperatorsCatalog(env.dir)
	if err != nil {
		return catalog.Model{}, err
	}
	m, staged := c.StagedNamed(name)
	if current, released := c.Named(name); released && !staged {
		// This signs nothing, but syncs what an earlier try could not.
		if err := folder.Release(name, current.Manifest); err != nil {
			return m, err
		}
		return m, fmt.Errorf("%s has been released already, and no other version of it is staged", name)
	}
	if !staged {
		return m, fmt.Errorf("no model named %q is staged; stage one with `kestrel publish FILE --staged`", name)
	}
	_, err = folder.Signer()
	return m, errors.Join(err, env.checkOnline())
}

// releaseModel signs the release of a staged model, and tells the trackers.
func releaseModel(ctx context.Context, env *environment, m catalog.Model, whenReady bool) error {
	if whenReady {
		if err := awaitCopies(ctx, env, m); err != nil {
			return err
		}
	}
	status, noAnswer := askOwnTracker(ctx, env)
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	copies := 0
	if noAnswer == nil {
		copies = stagedStatuses(status, m)[0].MinCopies
	}
	release := folder.Release
	if copies > 0 {
		release = folder.ReleaseSupplied
	}
	if err := release(m.Name, m.Manifest); err != nil {
		return err
	}
	if noAnswer == nil && copies < wire.Floor && !whenReady {
		env.note("Some slices of %s have %d of their %d copies so far, so the first chats may be slow.", m.Name, copies, wire.Floor)
	}
	if noAnswer == nil && copies > 0 && !status.Vouches() {
		env.note("No donor is enrolled, so the copies of %s are claimed, but not vouched for. Keep its file, and see `kestrel enrol --help`.", m.Name)
	}
	announceCatalog(ctx, env, folder)
	return nil
}

// awaitCopies waits until a staged model is ready for its release, or is no longer staged. It outlasts a tracker's restart.
func awaitCopies(ctx context.Context, env *environment, m catalog.Model) error {
	const askEvery = 2 * time.Second
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	atFirst, err := folder.Catalog()
	if err != nil {
		return err
	}
	toReplace, _ := atFirst.Named(m.Name)
	line := progress.NewLine(env.stderr)
	defer line.Clear()
	env.note("Waiting until donors hold %d copies of %s. `kestrel status` shows how far they are.", wire.Floor, m.Name)
	for {
		status, noAnswer := askOwnTracker(ctx, env)
		c, err := folder.Catalog()
		if err != nil || !c.IsStaged(m.ID()) {
			return err
		}
		if current, _ := c.Named(m.Name); current.Manifest != toReplace.Manifest || !slices.Equal(retiredOf(c, m.Name), retiredOf(atFirst, m.Name)) {
			return fmt.Errorf("nothing was released, because %s has been published or withdrawn meanwhile; to release the staged version all the same, run `kestrel release %[1]s`", m.Name)
		}
		// A swarm that is ahead of the folder may have released or cancelled the version, which then gets no copies as a staged one.
		if err := folder.CheckCurrent(); err != nil {
			return err
		}
		if noAnswer != nil {
			line.Show("no tracker answers; trying again")
		} else if row := stagedStatuses(status, m)[0]; isReadyForRelease(status, row) {
			return nil
		} else {
			line.Show(stagedState(status, row))
		}
		if !ctxtime.Sleep(ctx, askEvery) {
			return ctx.Err()
		}
	}
}

// retiredOf returns the retired versions of a name. They show a change that has been undone again.
func retiredOf(c catalog.Catalog, name string) []catalog.RetiredVersion {
	return slices.DeleteFunc(slices.Clone(c.Retired), func(r catalog.RetiredVersion) bool { return r.Name != name })
}

// askOwnTracker returns the status of the swarm that is run from this data folder.
func askOwnTracker(ctx context.Context, env *environment) (*wire.Status, error) {
	invite, err := env.dir.OwnInvite("")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return env.dir.OwnStatus(ctx, env.dir.WithKnownTrackers(invite))
}

// stagedStatuses returns what a tracker says of some versions. One that it does not know as staged has no copies.
func stagedStatuses(s *wire.Status, versions ...catalog.Model) (rows []wire.StagedStatus) {
	for _, m := range versions {
		if i := slices.IndexFunc(s.Staged, func(row wire.StagedStatus) bool { return row.Manifest == m.Manifest }); i >= 0 {
			rows = append(rows, s.Staged[i])
			continue
		}
		row := wire.ModelStatus{Name: m.Name, Slices: m.Slices, Bytes: m.Bytes, ByCopies: []int{m.Slices}, AtRisk: m.Slices}
		row.ByCause = make([]int, wire.Causes)
		row.ByCause[wire.CauseNoSource] = m.Slices
		rows = append(rows, wire.StagedStatus{ModelStatus: row, Manifest: m.Manifest})
	}
	return rows
}

func isReadyForRelease(s *wire.Status, m wire.StagedStatus) bool {
	return s.Ready && m.MinCopies >= wire.Floor
}

func stagedState(s *wire.Status, m wire.StagedStatus) string {
	if isReadyForRelease(s, m) && s.Vouches() {
		return "ready to release"
	}
	if m.AtRisk > 0 && slices.ContainsFunc(s.Models, lacksRoom) {
		return "waits until the released models have room; " + modelState(s, m.ModelStatus)
	}
	return modelState(s, m.ModelStatus)
}

// noteStaged reminds the operator of a model's staged version, after a command that has left it as it was.
func noteStaged(env *environment, folder *publish.Folder, name string) {
	c, _ := folder.Catalog() // The command has just saved it.
	if m, staged := c.StagedNamed(name); staged {
		env.note("%s@%.12s is still staged. `kestrel release %[1]s` offers it, and `kestrel withdraw --staged %[1]s` cancels it.", name, m.Manifest)
	}
}
