package main

import (
	"context"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newEnrolCommand(env *environment) *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:     "enrol NAME",
		Aliases: []string{"enroll"},
		Short:   "Vouch for a donor, and print the invite that it must join with",
		Long: `Enrol makes a named invite, or takes the one that has that name, and signs into the catalogue that you trust
its donor to keep what it says it keeps. Do this if your swarm's invite is public: otherwise a stranger with no disk
can be counted as many donors, and have real copies deleted.

Once any donor is enrolled, only enrolled donors count toward the three copies, or can witness a deletion.
The others still get copies and serve them. So enrol at least three, who together give three times the size of your models.

An invite counts for one machine, however many use it. To withdraw your trust, use --remove. If the invite has leaked,
use kestrel invite --revoke NAME. Kestrel invite --list shows which invites are enrolled.`,
		Example: "  kestrel enrol alice\n  kestrel enrol --remove alice",
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := env.dir.OpenOperatorToSign()
			if err != nil {
				return err
			}
			if remove {
				if err := folder.Unenrol(args[0]); err != nil {
					return err
				}
				return announceEnrolment(cmd.Context(), env, folder)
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
	cmd.Flags().BoolVar(&remove, "remove", false, "stop counting this invite's donor, but let it stay in the swarm")
	env.declareJSON(cmd)
	return cmd
}

// announceEnrolment sends the catalogue to the trackers, and warns if too few donors are enrolled to keep three copies.
func announceEnrolment(ctx context.Context, env *environment, folder *publish.Folder) error {
	announceCatalog(ctx, env, folder)
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	switch missing := wire.Floor - c.EnrolledInvites(); {
	case !c.Enrols():
		env.note("Nobody is enrolled now, so every donor counts again.")
	case missing > 0:
		env.note("Only enrolled donors count now. Enrol at least %s for %d copies.", english.Plural(missing, "more donor", ""), wire.Floor)
	}
	return nil
}
