package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const statusTimeout = 10 * time.Second

func newStatusCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how many copies of each model the swarm's donors hold",
		Long: `Status asks a tracker how many copies donors hold of each model's rarest slice. With three copies on donors
that you have enrolled, a model survives the loss of the seed and any two donors, and is ready for you to announce
to the public. Until you enrol some, the copies are only claimed: a stranger could pose as many donors. While copies
are missing, status says how long they will take, or how much more disk they need.

It also counts the peers, and the versions of Kestrel that they run, and shows what they claim about waiting chats
and upload. On the machine that has the signing key, it lists what each enrolled donor gives.

If a swarm is run from this data folder, status shows that one, unless you name another with --join.`,
		Example: "  kestrel status\n  kestrel status --join INVITE --json",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			invite, err := env.dir.OwnInvite(env.join)
			if err != nil {
				return err
			}
			_, saved, _ := env.nextSettings() // A setting that is wrong is reported by the commands that take it.
			if reason := env.stopReason(saved); reason != "" {
				return fmt.Errorf("no tracker was asked, because %s", reason)
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), statusTimeout)
			defer cancel()
			ask := env.dir.OwnStatus
			if env.join != "" {
				ask = env.dir.Status // The answer then also shows whether that invite is admitted.
			}
			status, err := ask(ctx, env.dir.WithKnownTrackers(invite))
			if err != nil {
				return err
			}
			if !env.json {
				env.note("Swarm %v:\n", invite.Root)
			}
			addUnheardOf(env, invite, status)
			noteWebProblems(ctx, env)
			if status.Models == nil {
				status.Models = []wire.ModelStatus{}
			}
			view := statusView{status, status.Vouches(), askGifts(ctx, env, invite.Root, status)}
			return env.report(view, func(w io.Writer) {
				writeStatus(w, status)
				advise := func(old oldVersions) string { return statusAdvice(status, old) }
				if advice := adviseOnOldVersions(ctx, env, invite.Root, advise); advice != "" {
					fmt.Fprintln(w, advice)
				}
				writeOnlyCopies(w, env, invite.Root, status)
				writeGifts(w, view.Named)
			})
		},
	}
	env.declareJSON(cmd)
	return cmd
}

// noteWebProblems passes on what the seed that runs on this data folder has found wrong with models' web servers.
func noteWebProblems(ctx context.Context, env *environment) {
	seed, found := control.FindProcess(ctx, env.dir.Node(wire.Seed))
	if !found {
		return
	}
	status, _ := seed.Status(ctx) // A seed that does not answer has nothing to add.
	for _, problem := range status.WebProblems {
		env.note("%s\n", problem)
	}
}

// addUnheardOf shows the versions that this folder has published, and that the tracker has not heard of, as having no
// copies. The tracker would show an earlier version under the same name.
func addUnheardOf(env *environment, invite catalog.Invite, s *wire.Status) {
	folder, c, err := datadir.OperatorsCatalog(env.dir)
	if err != nil {
		return // Only the operator can know more than the tracker.
	}
	if c.Root == invite.Root && c.Version > s.CatalogVersion {
		defer func() { s.Staged = stagedStatuses(s, c.Staged...) }()
	}
	for _, m := range folder.PublishedSince(invite.Root, s.CatalogVersion) {
		row := stagedStatuses(s, m)[0].ModelStatus
		if i := slices.IndexFunc(s.Models, func(earlier wire.ModelStatus) bool { return earlier.Name == m.Name }); i >= 0 {
			s.Models[i] = row
		} else {
			s.Models = append(s.Models, row)
		}
		env.note("The tracker has not yet heard of the newest version of %s. The seed passes that on while it runs.", m.Name)
	}
}

// writeOnlyCopies tells the swarm's operator which old files to keep.
func writeOnlyCopies(w io.Writer, env *environment, root catalog.Key, s *wire.Status) {
	if folder, c, err := datadir.OperatorsCatalog(env.dir); err == nil && c.Root == root {
		if advice := onlyCopyAdvice(s, c, publish.Retired(folder, c)); advice != "" {
			fmt.Fprintln(w, advice)
		}
	}
}

func writeStatus(w io.Writer, s *wire.Status) {
	fmt.Fprintln(w, "MODEL\tSIZE\tSLICES\tFEWEST COPIES\tSTATE")
	for _, m := range s.Models {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", m.Name, units.Bytes(m.Bytes), m.Slices, m.MinCopies, modelState(s, m))
	}
	for _, m := range s.Staged {
		fmt.Fprintf(w, "%s (staged)\t%s\t%d\t%d\t%s\n", m.Name, units.Bytes(m.Bytes), m.Slices, m.MinCopies, stagedState(s, m))
	}
	writeVouched(w, s)
	fmt.Fprintln(w, "\nPEERS\tREACHABILITY\tCOUNT")
	for _, c := range s.Peers {
		fmt.Fprintf(w, "%ss\t%s\t%d\n", c.Role, reachInWords(c.Reach), c.Count)
	}
	writeVersions(w, s.Versions)
	writeClaims(w, s.Claims)
	fmt.Fprintf(w, "\nDonors give %s, of which %s is free.\n", units.Bytes(s.DiskBytes), units.Bytes(s.FreeBytes))
	if s.RetiredBytes > 0 {
		fmt.Fprintf(w, "Withdrawn and replaced versions fill %s of the free room.\n", units.Bytes(s.RetiredBytes))
	}
	if lack := s.Lack; lack.Bytes > 0 {
		fmt.Fprintf(w, "For %d copies of everything, the swarm needs at least %s more: %s with %s each would be enough.\n",
			wire.Floor, units.Bytes(lack.Bytes), english.Plural(lack.Donors, "more donor", ""), units.Bytes(lack.DonorBytes))
	}
	if s.Newcomers > 0 {
		fmt.Fprintf(w, "New donors, whose copies count once they have proved that they store them: %d.\n", s.Newcomers)
		fmt.Fprintln(w, "Their copies and disks are left out above, and may be enough. One that can take no new slice needs ten minutes.")
	}
	writeEnrolment(w, s)
}

// reachInWords explains the name of a wire.Reach to an operator.
func reachInWords(reach string) string {
	switch reach {
	case wire.ReachDialable.String():
		return "open port"
	case wire.ReachCone.String():
		return "behind NAT"
	case wire.ReachSymmetric.String():
		return "behind strict NAT"
	}
	return reach
}

// writeVersions lists the versions of Kestrel that peers run, so that an operator can see whom an incompatible upgrade would
// lock out.
func writeVersions(w io.Writer, versions []wire.VersionCount) {
	fmt.Fprintln(w, "\nVERSION\tPROTOCOL\tRUN BY")
	for _, v := range versions {
		fmt.Fprintf(w, "%s\t%d\t%s\n", cmp.Or(v.Build, "unknown"), v.Protocol, english.Plural(v.Count, v.Role, ""))
	}
}

// writeEnrolment explains which donors' copies are counted, and warns if that puts the models at risk.
func writeEnrolment(w io.Writer, s *wire.Status) {
	if s.KeepsSurplus {
		fmt.Fprintln(w, "No donor is enrolled, so a stranger with no disk could pose as many donors, and be counted above. No spare copy is")
		fmt.Fprintln(w, "deleted to make room until the operator says whom to trust, with `kestrel enrol NAME`.")
		if slices.ContainsFunc(s.Models, lacksRoom) && slices.ContainsFunc(s.Models, hasSurplus) {
			fmt.Fprintln(w, "Some slices find no room now, while others have spare copies. Add disk, or say whom to trust.")
		}
		writeRoomWarning(w, s)
		return
	}
	if !s.Enrols {
		fmt.Fprintln(w, "No donor is enrolled, so anyone with an invite is trusted as a donor. A stranger with no disk could pose as many")
		fmt.Fprintln(w, "donors, and cause real copies to be deleted. If the invite is public, the operator should use `kestrel enrol`.")
		return
	}
	fmt.Fprintf(w, "Only enrolled donors are counted above: %d of %d are online.\n", s.Donors, s.Enrolled)
	if s.Enrolled < wire.Floor {
		fmt.Fprintf(w, "No slice can have the %d copies that it needs until the operator enrols %s.\n",
			wire.Floor, english.Plural(wire.Floor-s.Enrolled, "more donor", ""))
	}
	if s.Uncounted > 0 {
		fmt.Fprintf(w, "Other donors, which keep and serve copies that do not count: %d.\n", s.Uncounted)
	}
	if s.SharingInvites > 0 {
		fmt.Fprintf(w, "Of the donors that do not count, %d use an enrolled invite that another machine is already using. That invite may have leaked.\n", s.SharingInvites)
	}
}

func lacksRoom(m wire.ModelStatus) bool {
	return len(m.ByCause) > int(wire.CauseNoRoom) && m.ByCause[wire.CauseNoRoom] > 0
}

func hasSurplus(m wire.ModelStatus) bool { return len(m.ByCopies) > wire.Floor+1 }

func modelState(s *wire.Status, m wire.ModelStatus) string {
	isShortProjector := func(other wire.ModelStatus) bool {
		return strings.HasPrefix(other.Name, m.Name+"-mmproj") && other.MinCopies < wire.Floor
	}
	switch {
	case m.MinCopies >= wire.Floor && slices.ContainsFunc(s.Models, isShortProjector):
		return "copied, but its projector is not"
	case m.MinCopies >= wire.Floor && s.Ready && !s.Vouches():
		return "copied, but not vouched for"
	case m.MinCopies >= wire.Floor && s.Ready:
		return "ready to announce"
	case m.MinCopies >= wire.Floor:
		return "the tracker is catching up"
	case !s.Ready:
		short := 0
		for _, slices := range m.ByCopies[:min(wire.Floor, len(m.ByCopies))] {
			short += slices
		}
		return fmt.Sprintf("the tracker is catching up; %d slices look short of %d copies so far", short, wire.Floor)
	}
	state := fmt.Sprintf("%d slices short of %d copies (%s)", m.AtRisk, wire.Floor, m.Why())
	if m.ReadyInS > 0 {
		goal := "copied"
		if s.Vouches() {
			goal = "ready"
		}
		return fmt.Sprintf("%s in about %s; %s", goal, roughly(time.Duration(m.ReadyInS)*time.Second), state)
	}
	return state
}

// roughly writes a duration in the largest unit of which it has at least two, such as "90 minutes" or "3 hours".
func roughly(d time.Duration) string {
	const day = 24 * time.Hour
	unit := time.Second
	name := "second"
	switch {
	case d >= 2*day:
		unit = day
		name = "day"
	case d >= 2*time.Hour:
		unit = time.Hour
		name = "hour"
	case d >= 2*time.Minute:
		unit = time.Minute
		name = "minute"
	}
	return english.Plural(int(d.Round(unit)/unit), name, "")
}
