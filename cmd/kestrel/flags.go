package main

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/network/lan"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/units"
)

const defaultHeadroom = 1 * units.GB

// usualConnections is how many connections a volunteer's node allows itself if it is given no limit.
const usualConnections = 100

// nodeOptions holds the flags that describe a node. A command declares only those that its nodes use.
type nodeOptions struct {
	listen         string
	maxConnections int
	noRelay        bool
	wholeLink      bool
	noLAN          bool
	trustProxy     bool
	peers          hostList

	limits limits.Limits
	// pausedFor is why a tracker or a seed must start paused, or is empty.
	pausedFor string
	private   bool
	inInvites bool
	mirror    mirrorFlag
	only      modelNames
	except    modelNames
	preload   modelNames
	patience  time.Duration
	tokenTime time.Duration
	// keepSharing is how long a chatter goes on uploading after kestrel run.
	keepSharing time.Duration

	engine engineFlags
}

// declareNetwork declares the flags of every command that starts a node.
func (o *nodeOptions) declareNetwork(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var((*listenAddr)(&o.listen), "listen", "listen for peers at this `host:port`, on TCP and UDP; either part may be left out")
	flags.Var(orUnlimited{&o.limits.MaxUpload}, "max-upload", "limit the upload speed, such as 5Mbit or 1MB/s, except to members on your LAN; unlimited is no limit")
	flags.Var(orUnlimited{&o.limits.MaxDownload}, "max-download", "limit the download speed, such as 50Mbit, except from members on your LAN; unlimited is no limit")
	flags.IntVar(&o.maxConnections, "max-connections", 0, fmt.Sprintf("limit the number of connections to peers; a tracker is let in beyond it (default %d for volunteers)", usualConnections))
	flags.BoolVar(&o.noRelay, "no-relay", false, "do not fetch weights in order to pass them on to other peers")
	flags.BoolVar(&o.wholeLink, "whole-link", false, "use all your bandwidth, as suits a server, instead of slowing down for other traffic (always on for the seed, except in kestrel share)")
	flags.BoolVar(&o.noLAN, "no-lan", false, "do not look for the swarm's members on your own network, nor announce this machine there")
	flags.BoolVar(&o.trustProxy, "trust-proxy", false, "send HTTPS_PROXY the names that this machine cannot look up, and rely on it to keep a swarm out of your own network")
	flags.Var(orUnlimited{&o.limits.MonthlyCap}, "monthly-cap", "stop all traffic until next month after sending and receiving this much, such as 500GB, not counting members on your LAN; unlimited is no limit")
	flags.Var(&o.limits.QuietHours, "quiet-hours", "stop all traffic in these hours of each day, such as 18:00-23:00")
	flags.BoolVar(&o.limits.Paused, "paused", false, "stop all traffic until kestrel resume")
	flags.Lookup("paused").Hidden = true
	settings.Declare(flags, "listen", "max-upload", "max-download", "monthly-cap", "quiet-hours", "paused", "max-connections", "no-relay", "whole-link", "no-lan", "trust-proxy")
	hideZeroDefaults(cmd, "max-upload", "max-download", "monthly-cap")
}

// declareChatter declares the flags of every command that may start a chatter.
func (o *nodeOptions) declareChatter(cmd *cobra.Command) {
	o.declareNetwork(cmd)
	o.engine.declare(cmd)
	o.limits.Headroom = defaultHeadroom
	flags := cmd.Flags()
	flags.Var(orUnlimited{&o.limits.Cache}, "cache", "limit the disk that is used for your own chats' weights, such as 100GB; unlimited is no limit")
	flags.Var(gigabytesIfBare{&o.limits.Headroom}, "headroom", "always leave this much of the disk free")
	flags.DurationVar(&o.patience, "patience", exchange.DefaultPatience, "give up on a download after this long without any progress")
	flags.DurationVar(&o.tokenTime, "token-time", 0, "make synthetic (test) models spend this long on each token, as a real model would")
	flags.Lookup("token-time").Hidden = true
	flags.BoolVar(&o.limits.Offline, "offline", false, "do not use the network at all, and use only the weights on this machine")
	flags.BoolVar(&o.limits.NoIdleFetch, "no-idle-fetch", false, "fetch weights only while a chat or a pull is waiting for them")
	flags.BoolVar(&o.limits.NoFill, "no-fill", false, "do not download the rest of a model in the background when your chats have needed most of it")
	flags.BoolVar(&o.private, "private", false, "do not reveal which weights your chats have used; your chats then upload nothing until those weights are deleted")
	flags.Var(&o.peers, "peer", "also fetch from the kestrel on this `host` or host:port, such as your NAS, even without a tracker; separate several with commas")
	settings.Declare(flags, "peer", "cache", "headroom", "patience", "offline", "private", "no-idle-fetch", "no-fill")
	hideZeroDefaults(cmd, "cache")
}

// caps returns the limits for which zero means no limit, by the names of their settings.
func (o *nodeOptions) caps() map[string]int64 {
	l := o.limits
	return map[string]int64{"max-upload": int64(l.MaxUpload), "max-download": int64(l.MaxDownload), "monthly-cap": int64(l.MonthlyCap), "cache": int64(l.Cache)}
}

// check refuses the values that can be parsed, but that no node can use.
func (o *nodeOptions) check() error {
	if o.keepSharing < 0 {
		return errors.New("--keep-sharing cannot be negative; 0 turns it off")
	}
	if o.patience < time.Second || o.maxConnections < 0 {
		return errors.New("--patience must be at least 1s, and --max-connections cannot be negative")
	}
	return nil
}

// hideZeroDefaults hides the named flags' defaults from the help, which would show "no limit" as a limit of 0 B.
func hideZeroDefaults(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cmd.Flags().Lookup(name).DefValue = ""
	}
}

// sizeWithUnit is the value of a size that is of no use below a megabyte, so that a small bare number must be a mistake.
type sizeWithUnit struct{ *units.Bytes }

func (s sizeWithUnit) Set(text string) error {
	if lacksUnit(text) {
		return fmt.Errorf("%[1]s has no unit, and would be only %[1]s bytes; for gigabytes, write %[1]sGB", strings.TrimSpace(text))
	}
	return s.Bytes.Set(text)
}

// gigabytesIfBare is the value of a size that takes a small bare number for gigabytes. An error would keep an unattended node from starting.
type gigabytesIfBare struct{ *units.Bytes }

func (s gigabytesIfBare) Set(text string) error {
	if mayMeanGigabytes(text) {
		text = strings.TrimSpace(text) + "GB"
	}
	return s.Bytes.Set(text)
}

// lacksUnit reports whether some text is a bare number, and too small to be meant as bytes.
func lacksUnit(text string) bool { return isBareNumberBelow(text, float64(units.MB)) }

// mayMeanGigabytes reports whether some text is a bare number, and small enough to be meant as gigabytes.
func mayMeanGigabytes(text string) bool { return isBareNumberBelow(text, 10_000) }

func isBareNumberBelow(text string, limit float64) bool {
	n, err := strconv.ParseFloat(strings.ReplaceAll(strings.TrimSpace(text), ",", ""), 64)
	return err == nil && n > 0 && n < limit
}

// listenAddr is the value of --listen. It refuses what no node could listen at, so that such a value is never saved.
type listenAddr string

func (a *listenAddr) Set(text string) error {
	_, port, err := net.SplitHostPort(text)
	if err == nil && port != "" {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if text != "" && err != nil {
		return fmt.Errorf("%q is not a host:port, such as :4200 or 192.0.2.1:4200", text)
	}
	*a = listenAddr(text)
	return nil
}

func (a *listenAddr) String() string { return string(*a) }

func (*listenAddr) Type() string { return "string" }

// hostList is the value of --peer.
type hostList []string

func (l *hostList) Set(text string) (err error) {
	*l, err = lan.ParseHosts(text)
	return err
}

func (l *hostList) String() string { return strings.Join(*l, ",") }

func (*hostList) Type() string { return "string" }

// orUnlimited is a limit that also takes the word unlimited, which it keeps as zero.
type orUnlimited struct{ pflag.Value }

func (l orUnlimited) Set(text string) error {
	if text == "unlimited" {
		text = "0"
	}
	return l.Value.Set(text)
}
