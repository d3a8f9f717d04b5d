package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newConfigCommand(env *environment) *cobra.Command {
	var unset, force, lastCopies bool
	cmd := &cobra.Command{
		Use:   "config [NAME [VALUE]]",
		Short: "Show or change this machine's limits and other settings",
		Long: `Config shows the settings, or saves one. A kestrel that is running begins to obey a new limit at once.
The settings have the same names as the flags in kestrel donate --help.

For max-upload, max-download, monthly-cap and cache, the value unlimited means no limit.

If you lower a donor's disk, it deletes the copies that the swarm needs least, within a minute. It keeps
each until the swarm's seed, the model's web server or a donor that the operator trusts has proved its own copy.
With --force any other donor's proof will do, and the command fails if that does not free enough. With
--delete-last-copies it then deletes the rest of the excess too, even during a pause.`,
		Example: "  kestrel config\n  kestrel config max-upload 5Mbit\n  kestrel config quiet-hours 18:00-23:00\n  kestrel config --unset max-upload",
		Args:    takes(0, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			setsDisk := len(args) == 2 && args[0] == "disk"
			force = force || lastCopies
			switch {
			case force && !setsDisk:
				return errors.New("--force and --delete-last-copies work only with a new disk size, as in `kestrel config disk 10GB --force`")
			case unset && len(args) != 1:
				return errors.New("usage: kestrel config --unset NAME")
			case unset || len(args) == 2:
				value := strings.Join(args[1:], "")
				if err := changeSetting(cmd.Context(), env, args[0], value, force); err != nil {
					return err
				}
				return env.report(map[string]string{"setting": args[0], "value": value}, func(io.Writer) {})
			case len(args) == 1:
				return showSetting(cmd.Context(), env, args[0])
			}
			return showSettings(cmd.Context(), env)
		},
	}
	cmd.Flags().BoolVar(&unset, "unset", false, "put the setting back to its default")
	cmd.Flags().BoolVar(&force, "force", false, "shrink to a lower disk size now, deleting only slices that another donor or the swarm's seed proves")
	cmd.Flags().BoolVar(&lastCopies, lastCopiesFlag, false, "shrink to a lower disk size even if that deletes the swarm's last copy of a slice")
	env.declareJSON(cmd)
	return cmd
}

// blankSettings returns a fresh set of all of a volunteer's flags, and the environment that they fill in. Setting them
// checks a value without changing the running command.
func blankSettings() (*pflag.FlagSet, *environment) {
	env := new(environment)
	cmd := new(cobra.Command)
	declareDonorFlags(env, cmd)
	declareKeepSharing(env, cmd)
	return cmd.Flags(), env
}

func lookUpSetting(flags *pflag.FlagSet, name string) (*pflag.Flag, error) {
	if flag := flags.Lookup(name); settings.IsSetting(flag) {
		return flag, nil
	}
	return nil, fmt.Errorf("there is no setting %q; `kestrel config` lists them", name)
}

// changeSetting saves a setting, and applies it to the kestrel that is running on the data folder, if there is one. An empty
// value restores the default.
func changeSetting(ctx context.Context, env *environment, name, value string, force bool) error {
	flags, checked := blankSettings()
	flag, err := lookUpSetting(flags, name)
	_, isCap := checked.node.caps()[name]
	unlimited := isCap && value == "unlimited"
	if unlimited {
		value = "0" // Earlier versions read only this from a settings file.
	}
	if err == nil && value != "" {
		err = flag.Value.Set(value)
	}
	if err == nil && value != "" && !unlimited && isCap && checked.node.caps()[name] == 0 {
		err = fmt.Errorf("%[1]s %[2]s would mean no limit at all; if you want that, run `kestrel config %[1]s unlimited`, "+
			"and otherwise give a small limit, or stop all traffic with `kestrel pause`", name, value)
	}
	if err == nil {
		err = checked.node.check()
	}
	setsDisk := name == "disk" && value != ""
	if err == nil && setsDisk {
		err = checkDisk(env, checked.node.limits.Disk)
	}
	if err == nil && name == "cache" {
		err = env.dir.CheckCache(checked.node.limits.Cache)
	}
	if err = cmp.Or(err, checkSpelling(checked, name, value)); err != nil {
		return err
	}

	if !slices.Contains(volunteer.LiveSettings(), name) || name == "monthly-cap" || name == "disk" {
		if _, err := volunteer.EndLingering(ctx, env.dir); err != nil {
			return err
		}
	}
	// The running process is told before the file is saved, so that it can be paused even when the file cannot be written.
	running, unheard := env.reachRunning(ctx)
	if force && running == nil {
		return cmp.Or(unheard, volunteer.ErrNoDonor)
	}
	command, files := env.settingsUsers(ctx, running, name)
	if name == "disk" && value == "" && command == "donate" && running == nil {
		return errors.New("the setting disk cannot be unset while a service donates from this data folder; to stop donating and free the disk, run `kestrel leave`")
	}
	if force {
		// The donor keeps the new cap even if the deletion fails or is interrupted. A full disk may take the file only afterwards.
		_ = env.saveSetting(files, name, value)
	}
	overCache := name == "cache" && env.dir.OverCache(checked.node.limits.Cache)
	applied := true
	if running != nil {
		if overCache {
			_, _ = running.Progress(ctx) // Any such call makes a donor start its chatter, which then takes the new cap.
		}
		if force {
			err = forceDisk(ctx, env, running, value)
		} else {
			applied, err = running.Change(ctx, name, value, false)
		}
		if err != nil {
			return err
		}
	}
	switch {
	case setsDisk && command == "serve":
		env.note("This data folder is used by `kestrel serve`, which donates nothing. To donate, run `kestrel donate`, or `kestrel service install` again.")
	case !applied && name != "disk" && name != keepSharingSetting:
		env.note("The kestrel that is running on this data folder keeps its old %s until it is restarted.", name)
	}
	applied, unheardByHost := changeHosting(ctx, env, name, value)
	unheard = cmp.Or(unheard, unheardByHost)
	if !applied && unheardByHost == nil {
		env.note("The tracker or seed that is running on this data folder keeps its old %s until it is restarted.", name)
	}
	if err := env.saveSetting(files, name, value); err != nil {
		return fmt.Errorf("saving %s for the next start: %w", name, err)
	}
	noteReach(env, name, value)
	if setsDisk && !force {
		if err := stayDonor(env, running != nil); err != nil {
			return err
		}
	}
	if overCache && running == nil && unheard == nil {
		if err := node.TrimCache(env.dir.Node(wire.Chatter), env.dir.Node(wire.Donor), int64(checked.node.limits.Cache)); err != nil {
			return fmt.Errorf("the setting cache is saved, but no weights have been deleted yet: %w", err)
		}
	}
	if unheard != nil {
		return fmt.Errorf("the setting %s is saved but not applied, because %w; run this command again, or restart that kestrel", name, unheard)
	}
	return nil
}

// stayDonor takes back an unfinished `kestrel leave`, if there has been one.
func stayDonor(env *environment, isRunning bool) error {
	wasLeaving, err := node.CancelLeaving(env.dir.Node(wire.Donor))
	if wasLeaving && isRunning && err == nil {
		env.note("The donor that is running is leaving the swarm. Restart it, and it will stay.")
	}
	return err
}

// checkSpelling refuses to save a value that its flag takes, but that may not mean what the user wants. It has been set in checked.
func checkSpelling(checked *environment, name, value string) error {
	switch {
	case value == "":
		return nil
	case slices.Contains([]string{"headroom", "memory", "cache"}, name) && mayMeanGigabytes(value):
		return sizeWithUnit{new(units.Bytes)}.Set(value)
	case name == "http":
		return new(listenAddr).Set(value)
	}
	return checked.http.access().CheckOrigins()
}

// noteReach tells the user where a setting that has been saved may not do what they expect.
func noteReach(env *environment, name, value string) {
	if err := env.checkNoServiceMissed("config …"); err != nil && env.cmd.Name() == "config" {
		env.note("Note that %v.", err)
	}
	var size units.Bytes
	if strings.Contains(value, ",") && size.Set(value) == nil && size >= units.MB {
		env.note("A comma separates thousands, so %s is %s. Write a fraction with a point.", value, size)
	}
	if name == "monthly-cap" && lacksUnit(value) {
		env.note("%[1]s has no unit, so the cap is %[1]s bytes a month. For gigabytes, write %[1]sGB.", value)
	}
	if value == "" || !env.dir.RunsSwarm() {
		return
	}
	switch offline, _ := strconv.ParseBool(value); {
	case name == "max-download":
		env.note("The setting max-download does not slow a tracker or seed, which download no weights.")
	case name == "offline" && offline:
		env.note("No tracker or seed will start while offline is set, but one that is running goes on. `kestrel pause` stops its traffic at once.")
	}
}

// settingsUsers returns the volunteer's command that is running on the data folder, or else that its service runs, or "".
// It also returns the settings files of this command, of that one, and of any tracker or seed that is running there and
// takes the named limit. The other settings, such as listen, mean something else to those two.
func (env *environment) settingsUsers(ctx context.Context, running *control.Client, name string) (command string, files []string) {
	files = []string{env.configPath}
	use := func(path string) {
		if path != "" && !filepath.IsAbs(path) {
			return // An earlier version gives the path as it was typed.
		}
		if path = cmp.Or(path, env.folderConfigPath()); !slices.ContainsFunc(files, sameFileAs(path)) {
			files = append(files, path)
		}
	}
	isLimit := slices.Contains(append(hosting.LiveSettings(), "max-connections", "whole-link"), name)
	if isLimit {
		for _, host := range env.hostStatuses(ctx) {
			use(host.Settings["config"])
		}
	}
	if running != nil {
		status, err := running.Status(ctx)
		if err == nil {
			use(status.Settings["config"])
		}
		if status.Command != volunteer.LingerCommand {
			return status.Command, files
		}
	}
	if service, found := recordedService(env); found {
		if i := slices.Index(service.Args, "--config"); i >= 0 {
			use(service.Args[i+1])
		}
		return service.Args[0], files
	}
	return "", files
}

// hostStatuses describes the tracker and the seed that are running on the data folder.
func (env *environment) hostStatuses(ctx context.Context) (statuses []control.Status) {
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		if host, found := control.FindProcess(ctx, env.dir.Node(role)); found {
			if status, err := host.Status(ctx); err == nil {
				statuses = append(statuses, status)
			}
		}
	}
	return statuses
}

// saveSetting saves a setting in each of some files. A pause goes in the data folder's own file, and out of the others.
func (env *environment) saveSetting(files []string, name, value string) (err error) {
	if name == "paused" {
		err = settings.Save(env.folderConfigPath(), map[string]string{name: value})
		files = slices.DeleteFunc(files, sameFileAs(env.folderConfigPath()))
		value = ""
	}
	for _, path := range files {
		if settings.Saved(path, name) == "" && value == "" {
			continue
		}
		saveErr := settings.Save(path, map[string]string{name: value})
		if saveErr == nil && path != env.configPath && name != "paused" {
			env.note("Saved %s in %s too, which another kestrel on this data folder uses.", name, path)
		}
		err = errors.Join(err, saveErr)
	}
	return err
}

func sameFileAs(path string) func(other string) bool {
	return func(other string) bool { return other == path || durable.SameFile(path, other) }
}

// saveTypedSettings saves some of the settings that are on the command line, so that every later command uses them.
func saveTypedSettings(ctx context.Context, env *environment, names []string) error {
	given := settings.Given(env.cmd.Flags())
	for _, name := range names {
		if err := changeSetting(ctx, env, name, given[name], false); err != nil {
			return err
		}
		env.note("Saved %s in %s.", name, env.configPath)
	}
	return nil
}

// volunteerStatus describes the kestrel that is running on the data folder. If none is, it describes the settings that one
// would start with, and the limits of any tracker or seed that is running there.
func volunteerStatus(ctx context.Context, env *environment) (control.Status, error) {
	if running, ok := env.findRunning(ctx); ok {
		return running.Status(ctx)
	}
	given, next, err := env.nextSettings()
	if err != nil {
		return control.Status{}, err
	}
	traffic, err := limits.ReadStatus(env.dir.TrafficFile(), next, env.dir.OtherTrafficFiles(env.dir.TrafficFile())...)
	for _, host := range env.hostStatuses(ctx) {
		traffic.Paused = cmp.Or(host.Traffic.Paused, traffic.Paused)
		for name, value := range host.Settings {
			if slices.Contains(hosting.LiveSettings(), name) {
				given[name] = value
			}
		}
	}
	return control.Status{Settings: given, Traffic: traffic, DonatedBytes: int64(env.dir.DonatedBytes())}, err
}

// asTyped returns a setting's value in a form that config takes.
func asTyped(status control.Status, name string) string {
	if _, isCap := new(nodeOptions).caps()[name]; isCap && status.Settings[name] == "0" {
		return "unlimited"
	}
	return status.Settings[name]
}

func showSetting(ctx context.Context, env *environment, name string) error {
	flags, _ := blankSettings()
	flag, err := lookUpSetting(flags, name)
	if err != nil {
		return err
	}
	status, err := volunteerStatus(ctx, env)
	if err != nil {
		return err
	}
	value := cmp.Or(asTyped(status, name), flag.DefValue)
	return env.report(value, func(w io.Writer) { fmt.Fprintln(w, value) })
}

func showSettings(ctx context.Context, env *environment) error {
	status, err := volunteerStatus(ctx, env)
	if err != nil {
		return err
	}
	for _, secret := range []string{"api-key", "join"} {
		if status.Settings[secret] != "" {
			status.Settings[secret] = "(hidden)"
		}
	}
	flags, _ := blankSettings()
	return env.report(status, func(w io.Writer) {
		flags.VisitAll(func(flag *pflag.Flag) {
			if settings.IsSetting(flag) && !flag.Hidden {
				fmt.Fprintf(w, "%s\t%s\n", flag.Name, cmp.Or(asTyped(status, flag.Name), "("+cmp.Or(flag.DefValue, "not set")+")"))
			}
		})
		fmt.Fprintln(w)
		describeVolunteer(w, status, node.IsLeaving(env.dir.Node(wire.Donor)))
	})
}

func describeVolunteer(w io.Writer, status control.Status, leaving bool) {
	if status.Command != "" {
		fmt.Fprintf(w, "These are the settings of the `kestrel %s` that is running.\n", status.Command)
	}
	t := status.Traffic
	fmt.Fprintf(w, "Since %s this machine has sent %s and received %s. This month's total is %s.\n",
		t.Since.Format(time.DateOnly), units.Bytes(t.SentBytes), units.Bytes(t.ReceivedBytes), units.Bytes(t.MonthBytes))
	if status.DonatedBytes > 0 {
		fmt.Fprintf(w, "This machine keeps %s for the swarm as a donor.\n", units.Bytes(status.DonatedBytes))
	}
	if leaving {
		fmt.Fprintln(w, "The donor is leaving, and keeps each slice only until it is safe to delete. To free the disk now, run `kestrel leave --force`.")
	} else if status.Obstacle != "" {
		fmt.Fprintf(w, "The donor is %s over its disk limit, because %s.\n", units.Bytes(status.ExcessBytes), status.Obstacle)
	} else if status.ExcessBytes > 0 {
		fmt.Fprintf(w, "The donor is %s over its disk limit, because it keeps each slice until another copy of it is proved "+
			"by the swarm's seed, the model's web server or a donor that the operator trusts. To take any other donor's proof, run `kestrel config disk SIZE --force`.\n",
			units.Bytes(status.ExcessBytes))
	}
	if t.Paused != "" {
		fmt.Fprintln(w, t.Paused+".")
	}
}
