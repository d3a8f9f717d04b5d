package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// environment is what every command is given: the flags that commands share, and where to print.
type environment struct {
	dir        datadir.Dir
	configPath string
	// defaultsPath is the value of --defaults, or is empty.
	defaultsPath string
	// given has the settings that came from the command line or from environment variables, which outrank saved ones.
	given map[string]string
	// savedAtStart is what the settings file held when the command began.
	savedAtStart map[string]string
	// diskIsDefault means that the size to donate, if any, has come from the file of --defaults.
	diskIsDefault bool
	// join is the value of --join. It is empty if the command should use the swarm that was joined last.
	join    string
	verbose bool
	json    bool
	// tethered makes the process exit when its standard input ends. The demo sets it for the nodes that it starts.
	tethered bool
	// despitePause lets the command use the network although the owner's limits have stopped this machine's traffic.
	despitePause bool
	// limiter keeps the command's tracker or seed within those limits. It is nil if the command runs neither.
	limiter *hosting.Limiter

	node nodeOptions
	http httpOptions
	// memory is shared by all the nodes that the command starts.
	memory network.MemoryGuard

	// cmd is the command that is running.
	cmd *cobra.Command
	// runsAs is the name of the command whose work the process does. Serve does that of donate once its owner donates.
	runsAs string
	// donation is nil unless the command serves the volunteer's page.
	donation *donation
	// typedSettings names the settings that were typed on the command line, as opposed to those from environment variables
	// or the settings file.
	typedSettings []string
	// overruled names a setting of this command that can change llama.cpp's replies, and for which the kestrel that it works
	// through has another value. It is empty if there is none.
	overruled string

	stdout, stderr io.Writer
}

// invite returns the invite of the swarm that this command is to use.
func (env *environment) invite() (catalog.Invite, error) { return env.dir.Invite(env.join) }

// nodeConfig returns a node's configuration, as the command's flags give it. A volunteer's limits are added later, by
// volunteer.Process.
func (env *environment) nodeConfig(role wire.Role, invite catalog.Invite, log *slog.Logger) node.Config {
	var patience time.Duration
	if env.node.patience != exchange.DefaultPatience || env.cmd.Flags().Changed("patience") {
		patience = env.node.patience
	}
	return node.Config{
		DataDir:       env.dir.Node(role),
		OperatorDir:   env.dir.Operator(),
		SeedDir:       env.dir.Node(wire.Seed),
		Invite:        invite,
		Build:         buildVersion(),
		TellOfNewer:   env.tellOfNewer,
		Log:           log.With("role", role),
		Listen:        env.node.listen,
		Paused:        env.node.pausedFor,
		UpBytesPerS:   int64(env.node.limits.MaxUpload),
		DownBytesPerS: int64(env.node.limits.MaxDownload),
		MaxConns:      env.node.maxConnections,
		Memory:        &env.memory,
		NoRelay:       env.node.noRelay,
		WholeLink:     env.node.wholeLink,
		LAN:           !env.node.noLAN && !env.node.private,
		TrustProxy:    env.node.trustProxy,
		NamedPeers:    env.node.peers,
		Private:       env.node.private && role == wire.Chatter,
		Patience:      patience,
		Preload:       env.node.preload,
		InInvites:     env.node.inInvites,
		Mirror:        env.node.mirror.Mirrored,
		Choice:        env.node.choice(),
		TokenTime:     env.node.tokenTime,
		Llama:         env.llamaWithPresets(log),
		Hosting:       network.Hosting{TrackerMayBeLocal: env.dir.RunsSwarm(), OnThisMachine: env.dir.HasNode(wire.Seed)},
	}
}

// openVolunteer locks the data folder for a command that runs a donor or a chatter.
func (env *environment) openVolunteer(ctx context.Context, log *slog.Logger) (*volunteer.Process, context.Context, error) {
	invite, err := env.invite()
	if err != nil {
		return nil, nil, err
	}
	return env.openVolunteerIn(ctx, invite, log)
}

// openVolunteerIn is like openVolunteer, for a swarm that need not be the current one.
func (env *environment) openVolunteerIn(ctx context.Context, invite catalog.Invite, log *slog.Logger) (*volunteer.Process, context.Context, error) {
	var donate func(size string) error
	if d := env.donation; d != nil {
		donate = func(size string) error { return d.start(size, false) }
	}
	return volunteer.Open(ctx, volunteer.Config{
		Dir:        env.dir,
		Invite:     invite,
		Log:        log,
		Command:    env.runsAs,
		Donate:     donate,
		Build:      buildVersion(),
		Flags:      env.cmd.Flags(),
		Limits:     &env.node.limits,
		Reread:     env.rereadSettings,
		NodeConfig: func(role wire.Role) node.Config { return env.nodeConfig(role, invite, log) },
	})
}

// findRunning returns a client for the other kestrel that is running on the data folder, if there is one.
func (env *environment) findRunning(ctx context.Context) (*control.Client, bool) {
	return control.FindProcess(ctx, string(env.dir))
}

// reachRunning is like findRunning, but returns an error if a kestrel has the data folder and does not answer, as when it
// is suspended. It waits a moment for one that is starting or stopping. The client is nil if none is running.
func (env *environment) reachRunning(ctx context.Context) (*control.Client, error) {
	return reachRunningIn(ctx, string(env.dir))
}

// reachRunningIn is like reachRunning, for any folder that a process locks.
func reachRunningIn(ctx context.Context, dir string) (*control.Client, error) {
	for deadline := time.Now().Add(3 * time.Second); ; {
		if running, found := control.FindProcess(ctx, dir); found {
			return running, nil
		}
		if !node.InUse(dir) {
			return nil, nil
		}
		if time.Now().After(deadline) || !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return nil, errors.New("the kestrel that is running on this data folder does not answer")
		}
	}
}

// canAsk reports whether there is a user at a terminal who can answer a question.
func (env *environment) canAsk() bool {
	return progress.IsTerminal(os.Stdin) && progress.IsTerminal(env.stderr) && !interrupt.InBackground()
}

// ask prints a question, and returns the line that the user types, trimmed and in lower case.
func (env *environment) ask(ctx context.Context, question string) (string, error) {
	fmt.Fprint(env.stderr, question)
	answer, err := interrupt.Read(ctx, func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	return strings.ToLower(strings.TrimSpace(answer)), err
}

func (env *environment) declareJSON(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&env.json, "json", false, "print the result as JSON")
}

// daemonLog returns the logger for a command that keeps running. It logs to standard error.
func (env *environment) daemonLog() *slog.Logger {
	level := slog.LevelInfo
	if env.verbose {
		level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(env.stderr, &slog.HandlerOptions{Level: level}))
}

// quietLog returns the logger for a short command, which reports its own errors. It discards everything unless --verbose is
// given.
func (env *environment) quietLog() *slog.Logger {
	if env.verbose {
		return env.daemonLog()
	}
	return slog.New(slog.DiscardHandler)
}

// report prints a command's result to standard output. With --json it encodes result. Otherwise it calls text, and aligns
// the tab-separated columns that text writes.
func (env *environment) report(result any, text func(w io.Writer)) error {
	if env.json {
		return json.NewEncoder(env.stdout).Encode(result)
	}
	table := tabwriter.NewWriter(env.stdout, 0, 0, 3, ' ', 0)
	text(table)
	return table.Flush()
}

// note prints a line for the user to standard error, so that it does not mix with the command's result.
func (env *environment) note(format string, args ...any) {
	fmt.Fprintf(env.stderr, format+"\n", args...)
}

// configure runs before every command. It fills in the settings that the command line left out, from environment variables
// and then from the settings file.
func (env *environment) configure(cmd *cobra.Command) error {
	env.cmd = cmd
	env.runsAs = cmd.Name()
	env.stdout = cmd.OutOrStdout()
	env.stderr = cmd.ErrOrStderr()
	cmd.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && settings.IsSetting(flag) {
			env.typedSettings = append(env.typedSettings, flag.Name)
		}
	})
	namesSwarm := cmd.Flags().Changed("join")
	if err := settings.FromEnvironment(cmd.Flags()); err != nil {
		return err
	}
	env.given = settings.Given(cmd.Flags())
	for _, name := range env.typedSettings {
		if limit, isCap := env.node.caps()[name]; isCap && limit == 0 {
			env.note("--%s %s means no limit at all.", name, env.given[name])
		}
	}
	if env.dir == "" {
		return errors.New("this user has no home folder, so say where to keep data with --data")
	}
	env.node.engine.gpuChecksFile = filepath.Join(string(env.dir), "gpu-checks.json")
	if !cmd.Flags().Changed("config") {
		env.configPath = env.folderConfigPath()
	} else if _, err := os.Stat(env.configPath); err != nil {
		return err
	} else if path, err := gguf.AbsPath(env.configPath); err == nil {
		_ = cmd.Flags().Set("config", path) // Other commands save settings in this file, and have other working folders.
	}
	if env.tethered {
		// The demo holds the other end of standard input, so its nodes exit even if the demo is killed.
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin())
			os.Exit(1)
		}()
	}
	if err := env.readSettingsFiles(cmd); err != nil {
		return err
	}
	// The operator's commands act on the swarm that is run from the data folder. Only a tracker can serve another.
	if namesSwarm && cmd.GroupID == operatorGroup && cmd.Name() != "tracker" {
		own, noSwarm := env.dir.OwnInvite("")
		named, err := env.invite()
		isOwn := env.join == own.Root.String() || (err == nil && named.Root == own.Root)
		if env.dir.RunsSwarm() && noSwarm == nil && env.join != "" && !isOwn {
			return fmt.Errorf("--join does not name the swarm that is run from %s, and `%s` can act on no other; give that swarm's data folder with --data", env.dir, cmd.CommandPath())
		}
	}
	// Of the operator's commands, only init and the printing of an invite need no network.
	if cmd.GroupID == operatorGroup && cmd.Name() != "init" && cmd.Name() != "invite" {
		if err := env.checkOnline(); err != nil {
			return err
		}
	}
	return env.node.check()
}

// folderConfigPath returns the settings file that commands use unless they are given --config.
func (env *environment) folderConfigPath() string {
	return filepath.Join(string(env.dir), settings.FileName)
}

// readSaved fills in the settings that are still unset from the settings file. A pause holds for the whole data folder,
// so it is kept in that folder's own file, whichever file the command uses.
func (env *environment) readSaved(flags *pflag.FlagSet, known func(key string) bool) error {
	paused := settings.Saved(env.folderConfigPath(), "paused")
	if paused != "" && flags.Lookup("paused") != nil && !flags.Changed("paused") {
		if err := flags.Set("paused", paused); err != nil {
			return fmt.Errorf("%s: %w", env.folderConfigPath(), err)
		}
	}
	return settings.FromFile(flags, env.configPath, known)
}

// readSettingsFiles fills in the settings that are still unset from the settings file, and then from that of --defaults.
func (env *environment) readSettingsFiles(cmd *cobra.Command) error {
	flags := cmd.Flags()
	known := func(key string) bool { return isSetting(cmd.Root(), key) }
	env.savedAtStart = env.savedSettings()
	listenWasGiven := flags.Changed("listen") || flags.Changed("config")
	if err := env.readSaved(flags, known); err != nil {
		return err
	}
	// The port that kestrel config has saved is a volunteer's. The operator's nodes keep the ports that are in the invite.
	isOperators := runsNodes(cmd) && (env.dir.RunsSwarm() || cmd.Name() == "share")
	if ip, port, _ := net.SplitHostPort(env.node.listen); isOperators && !listenWasGiven && port != "" {
		env.note("The port in the saved setting listen is left to your donor and chats. Give --listen to choose this command's.")
		env.node.listen = net.JoinHostPort(ip, "")
		flags.Lookup("listen").Changed = false
	}
	if env.defaultsPath == "" {
		return nil
	}
	if _, err := os.Stat(env.defaultsPath); err != nil {
		return err
	}
	env.diskIsDefault = !flags.Changed("disk")
	joinWasGiven := flags.Changed("join")
	if err := settings.FromFile(flags, env.defaultsPath, known); err != nil {
		return err
	}
	// What kestrel join has saved comes before a default, as any saved setting does.
	fromDefaults := !joinWasGiven && env.join != ""
	if saved, err := joined.Default(string(env.dir)); err == nil && fromDefaults && joined.Chosen(string(env.dir)) {
		if given, err := env.invite(); err != nil || !sameAccess(given, saved) {
			env.note("The setting join in %s is not used, because `kestrel join` has saved another invite in this data folder.", env.defaultsPath)
			env.join = ""
			flags.Lookup("join").Changed = false
		}
	}
	return nil
}
