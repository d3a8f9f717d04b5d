package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/units"
)

const defaultHeadroom = 1 * units.GB

// nodeOptions holds the flags that describe a node. A command declares only those that its nodes use.
type nodeOptions struct {
	listen         string
	maxConnections int
	noRelay        bool
	wholeLink      bool

	limits    limits.Limits
	private   bool
	patience  time.Duration
	tokenTime time.Duration

	engine engineFlags
}

// declareNetwork declares the flags of every command that starts a node.
func (o *nodeOptions) declareNetwork(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.listen, "listen", "", "the `host:port` for peers, on TCP and UDP; either part may be left out")
	flags.Var(&o.limits.MaxUpload, "max-upload", "cap uploads, such as 5Mbit or 1MB/s")
	flags.Var(&o.limits.MaxDownload, "max-download", "cap downloads")
	flags.IntVar(&o.maxConnections, "max-connections", 0, "cap connections (default 100 for volunteers)")
	flags.BoolVar(&o.noRelay, "no-relay", false, "do not fetch weights in order to pass them on to other peers")
	flags.BoolVar(&o.wholeLink, "whole-link", false, "take the whole link, as on a rented server, instead of giving way to its other users (the seed of host or seed always does)")
	settings.Declare(flags, "listen", "max-upload", "max-download", "max-connections", "no-relay", "whole-link")
	hideZeroDefaults(cmd, "max-upload", "max-download")
}

// declareChatter declares the flags of every command that may start a chatter.
func (o *nodeOptions) declareChatter(cmd *cobra.Command) {
	o.declareNetwork(cmd)
	o.engine.declare(cmd)
	o.limits.Headroom = defaultHeadroom
	flags := cmd.Flags()
	flags.Var(&o.limits.Cache, "cache", "cap the weights kept for your own chats, such as 100GB")
	flags.Var(&o.limits.Headroom, "headroom", "always leave this much of the disk free")
	flags.DurationVar(&o.patience, "patience", exchange.DefaultPatience, "fail after waiting this long without any progress")
	flags.DurationVar(&o.tokenTime, "token-time", 0, "have synthetic models take this long over each token")
	flags.Lookup("token-time").Hidden = true
	flags.Var(&o.limits.MonthlyCap, "monthly-cap", "rest until next month after sending and receiving this much")
	flags.Var(&o.limits.QuietHours, "quiet-hours", "move no data in these hours of each day, such as 18:00-23:00")
	flags.BoolVar(&o.limits.Paused, "paused", false, "move no data until kestrel resume")
	flags.Lookup("paused").Hidden = true
	flags.BoolVar(&o.limits.Offline, "offline", false, "send no packet, and use only the weights on this machine")
	flags.BoolVar(&o.limits.NoIdleFetch, "no-idle-fetch", false, "fetch weights only while a chat or a pull is waiting for them")
	flags.BoolVar(&o.limits.NoFill, "no-fill", false, "do not fetch the rest of a model just because your chats need most of it")
	flags.BoolVar(&o.private, "private", false, "tell nobody which weights your chats have used, and so upload none until those are deleted")
	settings.Declare(flags, "cache", "headroom", "patience", "monthly-cap", "quiet-hours", "paused", "offline", "private", "no-idle-fetch", "no-fill")
	hideZeroDefaults(cmd, "cache", "monthly-cap")
}

// hideZeroDefaults hides the named flags' defaults from the help, which would show "no limit" as a limit of 0 B.
func hideZeroDefaults(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cmd.Flags().Lookup(name).DefValue = ""
	}
}
