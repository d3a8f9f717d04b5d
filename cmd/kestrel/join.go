package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

func newJoinCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join INVITE-or-LINK-or-SITE",
		Short: "Join a swarm, and list its models",
		Long: `Join saves a swarm's invite, so that later commands use that swarm. It also saves any limits that you give
with it. Models from swarms that you joined before stay on the disk, and kestrel swarms lists those swarms.

Given a web site, join fetches the swarm's public invite from there over HTTPS, and shows the swarm's key. From
then on it trusts that key, and not the site.`,
		Example: "  kestrel join kestrel2…\n  kestrel join example.org\n  kestrel join kestrel2… --cache 50GB --max-upload 2Mbit",
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := takeInvite(cmd.Context(), env, args[0]); err != nil {
				return err
			}
			// The settings are saved before joining, so that a kestrel that is already running here applies them.
			if err := saveTypedSettings(cmd.Context(), env, env.typedSettings); err != nil {
				return err
			}
			models, _, err := joinSwarm(cmd.Context(), env)
			if errors.Is(err, errNeedsRestart) {
				env.note("Joined. Restart that kestrel without its old invite, and then see the models with `kestrel list`.")
				return nil
			} else if err != nil {
				return err
			}
			tellOfUploads(env)
			env.note("Joined. Chat with `kestrel run MODEL`.\n")
			return reportModels(env, models)
		},
	}
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}

// takeInvite has the command use the swarm that an invite, a link or a web site names.
func takeInvite(ctx context.Context, env *environment, text string) error {
	env.join = text
	_, err := env.invite()
	site, isSite := joined.Site(text)
	if err == nil || !isSite {
		return err
	}
	if reason := env.stopReason(env.node.limits); reason != "" {
		return fmt.Errorf("cannot ask %s for an invite: %s", site.Host, reason)
	}
	invite, err := joined.Fetch(ctx, http.DefaultTransport, site)
	if err != nil {
		return err
	}
	env.note("%s offers the swarm whose key is %s. Kestrel will take only models that this key has signed.", site.Host, invite.Root)
	env.join = invite.String()
	return nil
}

// joinSwarm makes the swarm that env.join names the default for later commands, and returns its models. If a name may be missing
// from those, doubt says why.
func joinSwarm(ctx context.Context, env *environment) (models []inventory.Model, doubt string, _ error) {
	invite, err := vetInvite(ctx, env)
	if err != nil {
		return nil, "", err
	}
	if _, err := volunteer.EndLingering(ctx, env.dir); err != nil {
		return nil, "", err
	}
	other, found := env.findRunning(ctx)
	if !found {
		other = nil
	}
	_, files := env.settingsUsers(ctx, other, "join")
	// An invite is saved only once it has worked.
	err = withChatter(ctx, env, func(c control.Chatter) error {
		applied := true
		if running, ok := c.(*control.Client); ok {
			if applied, err = running.Change(ctx, volunteer.InviteSetting, invite.String(), false); err != nil {
				return err
			}
			if !applied {
				env.note("The kestrel that is running on this data folder keeps its old invite until you restart it.")
			}
		}
		models, err = c.List(ctx)
		if err != nil && !applied && env.stopReason(env.node.limits) == "" {
			// The old invite's failure says nothing of the new one.
			return saveIfAdmitted(ctx, env, invite, files)
		} else if err != nil {
			return err
		}
		switch progress, err := c.Progress(ctx); {
		case progress.HasWithdrawn:
			doubt = "this swarm's operator has withdrawn a model"
		case err != nil || progress.Unconfirmed:
			doubt = "no tracker has confirmed this machine's list of models"
		}
		return saveJoined(env, invite, files)
	})
	if given, resolveErr := joined.Resolve(string(env.dir), os.Getenv(joinVariable)); err == nil && resolveErr == nil && !sameAccess(given, invite) {
		env.note("The variable %s names another swarm or invite, which later commands will use instead until you unset it.", joinVariable)
	}
	return models, doubt, err
}

var errNeedsRestart = errors.New("the invite is saved, but the kestrel that is running on this data folder must be restarted without its old one")

// saveIfAdmitted saves an invite that the running kestrel cannot try, if a tracker admits it. It then returns errNeedsRestart.
func saveIfAdmitted(ctx context.Context, env *environment, invite catalog.Invite, files []string) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if _, err := env.dir.Status(ctx, invite); err != nil {
		return err
	}
	return cmp.Or(saveJoined(env, invite, files), errNeedsRestart)
}

const joinVariable = "KESTREL_JOIN"

func sameAccess(a, b catalog.Invite) bool {
	return a.Root == b.Root && a.Ticket.Key() == b.Ticket.Key()
}

// saveJoined makes an invite the one that later commands use. An invite in one of the settings files would outrank it, and
// so is removed. The new one may be a secret, and so does not go in a file that others may read.
func saveJoined(env *environment, invite catalog.Invite, files []string) error {
	if err := joined.Join(string(env.dir), invite); err != nil {
		return err
	}
	for _, path := range files {
		saved := settings.Saved(path, "join")
		if named, err := joined.Resolve(string(env.dir), saved); saved == "" || (err == nil && named.String() == invite.String()) {
			continue
		}
		if err := settings.Save(path, map[string]string{"join": ""}); err != nil {
			return fmt.Errorf("the setting join in %s outranks this invite, and cannot be changed: %w", path, err)
		}
		env.note("Removed the setting join from %s, since it would outrank this invite.", path)
	}
	return joined.MarkChosen(string(env.dir))
}

// vetInvite returns the invite to save for the one that env.join names, and has the rest of the command use it. A stale
// or forged invite never displaces a good one.
func vetInvite(ctx context.Context, env *environment) (catalog.Invite, error) {
	given, err := env.invite()
	if err != nil {
		return given, err
	}
	chatting := env.cmd.Name() == "run"
	invite, err := env.dir.VetInvite(ctx, given, chatting, env.stopReason(env.node.limits) == "")
	saved, notJoined := joined.Resolve(string(env.dir), given.Root.String())
	switch {
	case err != nil && chatting && notJoined == nil:
		// The weights that are on this machine need no invite.
		env.note("The chat goes on with the invite that was saved earlier: %v.", err)
		invite = saved
	case err != nil && !catalog.IsInvite(env.join) && notJoined == nil:
		env.note("Only the weights that are already here can be used, because %v.", err)
		invite = saved
	case err != nil:
		return invite, err
	case invite.Ticket.Key() != given.Ticket.Key():
		env.note("This machine keeps its own invite to that swarm, which still works, and takes only the addresses from this one.")
	}
	env.join = invite.String()
	return invite, nil
}

// followLink joins the swarm of a link that was given to kestrel run. It takes the arguments after the link, and returns
// them with a model's name first.
func followLink(ctx context.Context, env *environment, link string, words []string, isPiped bool) ([]string, error) {
	env.join = link
	models, doubt, err := joinSwarm(ctx, env)
	if err != nil {
		return nil, err
	}
	words, err = withModel(models, doubt, words, isPiped)
	if err == nil {
		err = saveTypedSettings(ctx, env, env.typedLimits())
	}
	if err == nil {
		// The message uses the program's own path, because a program that was just downloaded is not on the PATH.
		env.note("Joined. Next time, `%s run %s` is enough.", os.Args[0], words[0])
	}
	return words, err
}

// typedLimits names the settings on the command line that limit what Kestrel uses or reveals more than the saved ones do. The
// others, such as --offline or a higher cap, are taken to be meant for one chat.
func (env *environment) typedLimits() []string {
	flags, saved := blankSettings()
	_ = env.readSaved(flags, anyKey) // A bad file is reported when a command starts.
	_ = settings.FromFile(flags, env.defaultsPath, anyKey)
	typed := &env.node
	isLower := func(limit, than int64) bool { return limit > 0 && (than == 0 || limit < than) }
	isStricter := map[string]bool{
		"headroom":        typed.limits.Headroom > saved.node.limits.Headroom,
		"memory":          isLower(int64(typed.engine.memory), int64(saved.node.engine.memory)),
		"max-connections": isLower(int64(typed.maxConnections), int64(cmp.Or(saved.node.maxConnections, usualConnections))),
		"quiet-hours":     env.given["quiet-hours"] != "" && typed.limits.QuietHours.Cover(saved.node.limits.QuietHours),
		"no-relay":        typed.noRelay,
		"no-lan":          typed.noLAN,
		"no-idle-fetch":   typed.limits.NoIdleFetch,
		"no-fill":         typed.limits.NoFill,
		"private":         typed.private,
	}
	if slices.Contains(env.typedSettings, "quiet-hours") && !isStricter["quiet-hours"] {
		env.note("These quiet hours hold for this chat alone, since they leave out some of the saved ones. `kestrel config quiet-hours` changes those.")
	}
	for name, limit := range typed.caps() {
		isStricter[name] = isLower(limit, saved.node.caps()[name])
	}
	return slices.DeleteFunc(slices.Clone(env.typedSettings), func(name string) bool { return !isStricter[name] })
}

// withModel returns the arguments with a model's name first. If they do not begin with one and the swarm has only one model,
// it adds that model's name.
func withModel(models []inventory.Model, doubt string, words []string, isPiped bool) ([]string, error) {
	var listed []string
	for _, m := range models {
		namesModel := len(words) > 0 && (words[0] == m.Name || strings.HasPrefix(words[0], m.Name+"@") || strings.HasPrefix(words[0], m.Name+"~"))
		if namesModel {
			return words, nil
		}
		if m.Retired == "" && m.Facts.Purpose != gguf.Projecting {
			listed = append(listed, m.Name)
		}
	}
	// A word that more text follows is most likely the name of a model that is mistyped or withdrawn, which must not become
	// part of the prompt. Before piped text, a colon marks it as an instruction.
	mayBeName := len(words) > 0 && manifest.CheckName(strings.NewReplacer("@", "", "~", "").Replace(words[0])) == nil
	textFollows := len(words) > 1 || (isPiped && mayBeName && !strings.HasSuffix(words[0], ":"))
	mistyped := textFollows && !strings.Contains(words[0], " ")
	mayBeUnlisted := doubt != "" && mayBeName
	switch {
	case len(listed) == 0:
		return nil, errors.New("this swarm has no model yet; try again when its operator has published one")
	case mayBeUnlisted:
		return nil, fmt.Errorf("%s, so %.60q may be the name of a model that is not listed; name one of these after the link: %s",
			doubt, words[0], strings.Join(listed, ", "))
	case len(listed) > 1 || mistyped:
		return nil, fmt.Errorf("name one of this swarm's models after the link: %s", strings.Join(listed, ", "))
	}
	return append(listed, words...), nil
}
