package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// What the data folder holds, beside a folder for each role that has run in it.
const (
	operatorDir = "operator"
	trafficFile = "traffic.json"
	historyFile = "history"
)

const defaultHeadroom = 1 * units.GB

// app holds the flags that several commands share, and what follows from them.
type app struct {
	dataDir, configPath, join string
	verbose, tethered, json   bool

	listen         string
	maxConnections int
	noRelay        bool
	wholeLink      bool

	limits    limits.Limits
	private   bool
	patience  time.Duration
	tokenTime time.Duration

	engine engineFlags

	httpAddr, apiKey, origins string

	cmd           *cobra.Command // the one that is running
	typedSettings []string       // the flags for a node that are on the command line
	staysOpen     bool           // it is a conversation, so other commands may use its chatter

	stdout, stderr io.Writer
}

func (a *app) jsonFlag(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
}

// networkFlags are those of every command that starts a node.
func (a *app) networkFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&a.listen, "listen", "", "the `host:port` for peers, on TCP and UDP; either part may be left out")
	flags.Var(&a.limits.MaxUpload, "max-upload", "cap uploads, such as 5Mbit or 1MB/s")
	flags.Var(&a.limits.MaxDownload, "max-download", "cap downloads")
	flags.IntVar(&a.maxConnections, "max-connections", 0, "cap connections (default 100 for volunteers)")
	flags.BoolVar(&a.noRelay, "no-relay", false, "do not fetch weights in order to pass them on to other peers")
	flags.BoolVar(&a.wholeLink, "whole-link", false, "take the whole link, as on a rented server, instead of giving way to its other users (the seed of host or seed always does)")
	settings.Declare(flags, "listen", "max-upload", "max-download", "max-connections", "no-relay", "whole-link")
	hideZeroDefaults(cmd, "max-upload", "max-download")
}

// chatterFlags are those of every command that may start a chatter.
func (a *app) chatterFlags(cmd *cobra.Command) {
	a.networkFlags(cmd)
	a.engine.declare(cmd)
	a.limits.Headroom = defaultHeadroom
	flags := cmd.Flags()
	flags.Var(&a.limits.Cache, "cache", "cap the weights kept for your own chats, such as 100GB")
	flags.Var(&a.limits.Headroom, "headroom", "always leave this much of the disk free")
	flags.DurationVar(&a.patience, "patience", exchange.DefaultPatience, "fail after waiting this long without any progress")
	flags.DurationVar(&a.tokenTime, "token-time", 0, "have synthetic models take this long over each token")
	flags.Lookup("token-time").Hidden = true
	flags.Var(&a.limits.MonthlyCap, "monthly-cap", "rest until next month after sending and receiving this much")
	flags.Var(&a.limits.QuietHours, "quiet-hours", "move no data in these hours of each day, such as 18:00-23:00")
	flags.BoolVar(&a.limits.Paused, "paused", false, "move no data until kestrel resume")
	flags.Lookup("paused").Hidden = true
	flags.BoolVar(&a.limits.Offline, "offline", false, "send no packet, and use only the weights on this machine")
	flags.BoolVar(&a.limits.NoIdleFetch, "no-idle-fetch", false, "fetch weights only while a chat or a pull is waiting for them")
	flags.BoolVar(&a.limits.NoFill, "no-fill", false, "do not fetch the rest of a model just because your chats need most of it")
	flags.BoolVar(&a.private, "private", false, "tell nobody which weights your chats have used, and so upload none until those are deleted")
	settings.Declare(flags, "cache", "headroom", "patience", "monthly-cap", "quiet-hours", "paused", "offline", "private", "no-idle-fetch", "no-fill")
	hideZeroDefaults(cmd, "cache", "monthly-cap")
}

// hideZeroDefaults keeps the help from showing "no cap" as a cap of 0 B.
func hideZeroDefaults(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cmd.Flags().Lookup(name).DefValue = ""
	}
}

func (a *app) nodeDir(role wire.Role) string { return filepath.Join(a.dataDir, role.String()) }

// nodeConfig describes a node. A volunteer's limits are added by process.start.
func (a *app) nodeConfig(role wire.Role, invite catalog.Invite, log *slog.Logger) node.Config {
	return node.Config{
		Role: role, DataDir: a.nodeDir(role), Invite: invite, Listen: a.listen, Build: buildVersion(),
		UpBytesPerS: int64(a.limits.MaxUpload), DownBytesPerS: int64(a.limits.MaxDownload),
		Private:  a.private && role == wire.Chatter,
		MaxConns: a.maxConnections, NoRelay: a.noRelay, WholeLink: a.wholeLink, Patience: a.patience, TokenTime: a.tokenTime,
		Llama:       a.llamaConfig(log),
		OperatorDir: filepath.Join(a.dataDir, operatorDir), Log: log.With("role", role),
		Hosting: network.Hosting{TrackerMayBeLocal: isOperators(a.dataDir)},
	}
}

// isOperators reports whether a swarm is run from a data folder.
func isOperators(dataDir string) bool {
	_, err := os.Stat(filepath.Join(dataDir, operatorDir))
	return err == nil
}

// invite returns the swarm that was named, or joined, or is run from here.
func (a *app) invite() (catalog.Invite, error) {
	if a.join != "" {
		return joined.Resolve(a.dataDir, a.join)
	}
	if saved, err := joined.Default(a.dataDir); !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	folder, err := a.operatorFolder()
	if errors.Is(err, publish.ErrNoSwarm) {
		return catalog.Invite{}, errors.New("no swarm to ask: get an invite from an operator, and run `kestrel join INVITE`")
	} else if err != nil {
		return catalog.Invite{}, err
	}
	return folder.Invite()
}

// updatedInvite is like invite, with any trackers that this machine's nodes have heard of since. It is for the
// commands that ask trackers without starting a node.
func (a *app) updatedInvite() (catalog.Invite, error) {
	invite, err := a.invite()
	if err != nil {
		return invite, err
	}
	for _, role := range []wire.Role{wire.Chatter, wire.Donor, wire.Tracker} {
		invite = node.UpdateInvite(a.nodeDir(role), invite)
	}
	if isOperators(a.dataDir) {
		invite.Trackers = node.WithLocalAddrs(invite.Trackers)
	}
	return invite, nil
}

func (a *app) operatorFolder() (*publish.Folder, error) {
	folder, err := publish.Open(filepath.Join(a.dataDir, operatorDir))
	if errors.Is(err, publish.ErrNoSwarm) {
		err = fmt.Errorf("%w; start one with `kestrel init`", err)
	}
	return folder, err
}

// currentOperatorFolder is for the commands that change the catalogue. It refuses a folder that this machine's
// seed or tracker knows to be behind the swarm.
func (a *app) currentOperatorFolder() (*publish.Folder, error) {
	folder, err := a.operatorFolder()
	if err != nil {
		return nil, err
	}
	// The tracker comes first: a seed's copy may be one that it took from this folder, and that the swarm ignored.
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		path := node.CatalogPath(a.nodeDir(role))
		copied, _ := os.ReadFile(path) // that node may never have run here
		if err := folder.CheckAgainst(copied); errors.Is(err, publish.ErrBehind) {
			return nil, fmt.Errorf("%w; copy %s into %s, and publish again the models that the seed then lacks; "+
				"if the folder has a tracker's copy already, stop the seed and delete the seed's; "+
				"but if nobody of yours made that version, the signing key was stolen: run `kestrel rotate-key --stolen` instead",
				err, path, filepath.Join(a.dataDir, operatorDir))
		} else if err != nil {
			return nil, err
		}
	}
	return folder, nil
}

// announce hands the trackers a change that should not wait. If that fails, the change still stands.
func (a *app) announce(ctx context.Context, folder *publish.Folder) {
	if err := node.Announce(ctx, folder); err != nil {
		a.note("The change is signed, but has not reached every tracker. A running seed passes it on when it can.\n%v", err)
	}
}

// daemonLog is for commands that stay up.
func (a *app) daemonLog() *slog.Logger {
	level := slog.LevelInfo
	if a.verbose {
		level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: level}))
}

// quietLog is for commands that do one thing, and say so themselves if it fails.
func (a *app) quietLog() *slog.Logger {
	if a.verbose {
		return a.daemonLog()
	}
	return slog.New(slog.DiscardHandler)
}

// report prints a command's result: as JSON if that was asked for, and otherwise by text, with tabs aligned.
func (a *app) report(result any, text func(w io.Writer)) error {
	if a.json {
		return json.NewEncoder(a.stdout).Encode(result)
	}
	table := tabwriter.NewWriter(a.stdout, 0, 0, 3, ' ', 0)
	text(table)
	return table.Flush()
}

// note tells the user something that is not the command's result.
func (a *app) note(format string, args ...any) { fmt.Fprintf(a.stderr, format+"\n", args...) }
