package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/httpd/endpoint"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These are the addresses at which each kind of process serves its owner's page, unless --http gives another.
const (
	volunteerHTTP = "127.0.0.1:4180"
	trackerHTTP   = "127.0.0.1:4181"
	seedHTTP      = "127.0.0.1:4182"
	anyPortHTTP   = "127.0.0.1:0"
)

// httpOptions holds the flags for the HTTP endpoint at which a process serves its owner.
type httpOptions struct {
	addr   string
	apiKey string
	// origins lists, with commas, the web sites whose pages may use the chat APIs.
	origins string
	// port is nil until the command has first listened. It stays open while the command's nodes restart.
	port *endpoint.Port
}

// declareDaemonFlags declares the flags of every command that keeps running. The command serves its owner at usualHTTP by
// default.
func declareDaemonFlags(env *environment, cmd *cobra.Command, usualHTTP string) {
	flags := cmd.Flags()
	flags.StringVar(&env.http.addr, "http", "", "serve your page, APIs and metrics at this `host:port` (default "+usualHTTP+", or any free port)")
	flags.StringVar(&env.http.apiKey, "api-key", "", "require this `key` on every request to --http; needed if other machines can reach that address")
	settings.Declare(flags, "http", "api-key")
	env.declareJSON(cmd)
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			defer env.http.closePort()
			return run(cmd, args)
		}
	}
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if err := env.http.access().CheckOrigins(); err != nil {
			env.note("%v.", err)
		}
		switch wasExposed, err := settings.HideKey(env.configPath); {
		case err != nil:
			env.note("Other users can read the API key in %s, and it cannot be moved: %v.", env.configPath, err)
		case wasExposed:
			env.note("Other users could read the API key in %s. It is now among your own settings. Choose a new one with `kestrel config api-key KEY`.", env.configPath)
		}
		return env.http.check()
	}
}

// check refuses a bad --http. It runs early, before any node has started and written to the data folder.
func (o *httpOptions) check() error {
	if o.addr == "" {
		return nil
	}
	_, err := endpoint.Resolve(o.addr, o.access())
	if errors.Is(err, endpoint.ErrNeedsKey) {
		return fmt.Errorf("%w; give one with --api-key", err)
	}
	return err
}

func (o *httpOptions) access() endpoint.Access {
	return endpoint.Access{Key: o.apiKey, Origins: strings.Fields(strings.ReplaceAll(o.origins, ",", " "))}
}

// site returns the handler that every long-running process offers its owner: a page, metrics and a health check.
func site(page http.Handler, nodes monitor.Nodes) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/", page)
	monitor.Mount(mux, nodes)
	return mux
}

// listen serves handler at --http. Without that flag it uses the usual address, or any free port if that one is taken. A later call
// uses the same port.
func (o *httpOptions) listen(usual string, handler http.Handler) (_ *endpoint.Server, err error) {
	access := o.access()
	if o.port == nil {
		o.port, err = endpoint.OpenPort(cmp.Or(o.addr, usual), access)
	}
	if err != nil && o.addr == "" {
		o.port, err = endpoint.OpenPort(anyPortHTTP, access)
	}
	if err != nil {
		return nil, err
	}
	return o.port.Serve(access, handler)
}

func (o *httpOptions) closePort() {
	if o.port != nil {
		_ = o.port.Close() // The command has ended, and has no more use for it.
	}
}

// started is what a long-running process prints, with --json, once it is ready.
type started struct {
	Role string      `json:"role"`
	ID   wire.PeerID `json:"id"`
	Port uint16      `json:"port"`
	URL  string      `json:"url"`
}

// stayUp prints that node n has started, followed by advice. It returns when the user stops the command, or the node fails.
func stayUp(ctx context.Context, env *environment, n node.Member, server *endpoint.Server, advice string) error {
	s := started{Role: n.Self().Role.String(), ID: n.Self().ID, Port: n.Host().Port(), URL: server.URL()}
	err := env.report(s, func(w io.Writer) {
		fmt.Fprintf(w, "This %s listens for peers on port %d. Its page is at %s.\n%s\n", s.Role, s.Port, s.URL, advice)
	})
	if err != nil {
		return err
	}
	awaitStop(ctx, env, n)
	return nil
}

// awaitStop returns when the command is asked to stop, and logs by whom, or when node n fails, which its Close reports.
func awaitStop(ctx context.Context, env *environment, n node.Member) {
	select {
	case <-ctx.Done():
	case <-n.Done():
	}
	if reason, asked := errors.AsType[interrupt.Reason](context.Cause(ctx)); asked {
		env.daemonLog().Info("shutting down", "reason", reason.Error())
	}
}

// closeInto closes c, and adds any failure to *err. That error matters, because a node that has failed reports why only from
// Close.
func closeInto(err *error, c io.Closer) { *err = errors.Join(*err, c.Close()) }
