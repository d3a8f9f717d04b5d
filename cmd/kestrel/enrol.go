package main

import (
	"context"
	"errors"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newEnrolCommand(env *environment) *cobra.Command {
	var remove, everyone, present, all bool
	var from string
	cmd := &cobra.Command{
		Use:     "enrol [NAME]",
		Aliases: []string{"enroll"},
		Short:   "Mark a donor as trusted, and print the invite that it must join with",
		Long: `Enrol marks a donor as one that you trust to keep the copies that it claims to keep. It prints the invite of
that name, creating it if need be, and the donor must join with that invite. Enrol your donors if the swarm's
invite is public, because a stranger with no disk can pose as many donors.

Until you say whom you trust, no donor deletes a spare copy to make room for one that is needed more, and so
donors keep fewer spare copies. If you trust all who have an invite, say so with --everyone.

--present vouches for the donors who are in the swarm now, and they need no new invites. List their ids or
networks, as kestrel peers shows them, or it shows them all and asks. Name only donors whom you know: others
delete their copies on an enrolled donor's word.

Once any donor is enrolled, only enrolled donors count toward the three copies that each slice needs, and only
their copies allow another donor to delete one. Other donors still store copies and upload them. So enrol at
least three donors, who together give three times the size of your models.

Each enrolled invite counts as one donor, however many machines use it. To stop trusting a donor, use
--remove. If its invite has leaked, run kestrel invite --revoke NAME. To see which invites are enrolled, run
kestrel invite --list.`,
		Example: "  kestrel enrol alice\n  kestrel enrol --remove alice\n  kestrel enrol --present\n  kestrel enrol --everyone",
		Args:    cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if present {
				return enrolPresent(cmd.Context(), env, args, all)
			}
			if all {
				return errors.New("--all goes with --present")
			}
			if needsName := !everyone && from == ""; needsName != (len(args) == 1) {
				return errors.New("usage: kestrel enrol NAME, or kestrel enrol --everyone, or kestrel enrol --from FILE")
			}
			if from != "" {
				return enrolFrom(cmd, env, from)
			}
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			if everyone {
				if err := folder.TrustEveryone(!remove); err != nil {
					return err
				}
				return reportEnrolment(cmd.Context(), env, folder)
			}
			if remove {
				if err := unenrol(cmd.Context(), env, folder, args[0]); err != nil {
					return err
				}
				return errors.Join(reportEnrolment(cmd.Context(), env, folder), publish.CheckNoNamesake(folder, args[0], true, catalog.Catalog.IsEnrolled))
			}
			invite, err := folder.Enrol(args[0])
			if err != nil {
				return err
			}
			if err := announceEnrolment(cmd.Context(), env, folder); err != nil {
				return err
			}
			return reportInvite(env, invite)
		},
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "stop trusting this invite's donor; it stays in the swarm, but its copies no longer count")
	cmd.Flags().BoolVar(&everyone, "everyone", false, "trust every donor, so that spare copies are deleted on any three donors' word; only for a swarm with no strangers")
	cmd.Flags().StringVar(&from, "from", "", "enrol every name in this `file`, one to a line, and print each one's invite; - is standard input")
	cmd.Flags().BoolVar(&present, "present", false, "enrol the donors who are in the swarm now, or those of them whose ids or networks you list")
	cmd.Flags().BoolVar(&all, "all", false, "with --present, enrol every donor who is here without asking, strangers too")
	declareDropOlder(cmd)
	cmd.MarkFlagsMutuallyExclusive("present", "from", "everyone")
	cmd.MarkFlagsMutuallyExclusive("present", "from", "remove")
	env.declareJSON(cmd)
	return cmd
}

// reportEnrolment is like announceEnrolment, for a command whose only result is whom the operator now trusts.
func reportEnrolment(ctx context.Context, env *environment, folder *publish.Folder) error {
	if err := announceEnrolment(ctx, env, folder); err != nil {
		return err
	}
	c, _ := folder.Catalog() // It has just been read.
	return env.report(map[string]any{"enrolled_donors": c.EnrolledInvites(), "trusts_everyone": c.TrustsEveryone}, func(io.Writer) {})
}

// announceEnrolment sends the catalogue to the trackers, and warns if too few donors are enrolled to keep three copies.
func announceEnrolment(ctx context.Context, env *environment, folder *publish.Folder) error {
	announceCatalog(ctx, env, folder)
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	switch missing := wire.Floor - c.EnrolledInvites(); {
	case !c.Enrols() && c.TrustsEveryone:
		env.note("Every donor is trusted now. Anyone with an invite could pose as many donors, and have real copies deleted.")
	case !c.Enrols():
		env.note("No donor is enrolled now, so every donor's copies count again, and no spare copy is deleted to make room.")
	case missing > 0:
		env.note("Only the copies of enrolled donors count now. Enrol at least %s, so that each slice can have %d copies.", english.Plural(missing, "more donor", ""), wire.Floor)
	}
	return nil
}
