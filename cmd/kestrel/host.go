package main

import (
	"context"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func (a *app) hostCommand() *cobra.Command {
	var opts trackerOptions
	var advertise string
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Run your swarm's tracker and seed together",
		Long: `Host is all that a swarm needs of its operator. The tracker listens on the port that the invite names,
and the seed on the next one.`,
		Example: "  kestrel host\n  kestrel host --public-http :8080",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.host(cmd.Context(), opts, advertise) },
	}
	opts.flags(cmd)
	advertiseFlag(cmd, &advertise)
	a.networkFlags(cmd)
	a.daemonFlags(cmd, trackerHTTP)
	return cmd
}

func (a *app) host(ctx context.Context, opts trackerOptions, advertise string) (err error) {
	folder, err := a.operatorFolder()
	if err != nil {
		return err
	}
	invite, err := folder.Invite()
	if err != nil {
		return err
	}
	tracker, err := a.startTracker(ctx, invite, opts)
	if err != nil {
		return err
	}
	defer closeInto(&err, tracker)
	ip, _, _ := net.SplitHostPort(a.listen) // none is any
	seed, err := a.startSeed(ctx, folder, net.JoinHostPort(ip, strconv.Itoa(int(tracker.Host().Port())+1)), advertise)
	if err != nil {
		return err
	}
	defer closeInto(&err, seed)

	server, err := a.listenHTTP(trackerHTTP, site(web.Tracker(ctx, tracker), monitor.Always(tracker, seed)))
	if err != nil {
		return err
	}
	defer server.Close()
	stop, err := a.servePublicPage(tracker, opts)
	if err != nil {
		return err
	}
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { <-seed.Done(); cancel() }()
	return a.stayUp(ctx, tracker, server, "The seed takes them on the next port. "+howToJoin(folder))
}

// howToJoin goes into logs, so it never has a named invite, which is a secret.
func howToJoin(folder *publish.Folder) string {
	invite, err := folder.NamedInvite(publish.PublicInvite)
	if err != nil {
		return "Volunteers need an invite from `kestrel invite NAME`."
	}
	return "Volunteers join with:\n\n  kestrel join " + invite.String() + "\n"
}
