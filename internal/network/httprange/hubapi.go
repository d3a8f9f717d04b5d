package httprange

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	// commitHeader, in a resolver's answer, names the commit that the address stands for.
	commitHeader = "X-Repo-Commit"

	maxListingBytes = 16 << 20
)

// askHub puts a question about a repository to the hub, and waits out its limit on requests.
func (c *Client) askHub(ctx context.Context, method string, u *url.URL) (http.Header, []byte, error) {
	var waited time.Duration
	for tries := 1; ; tries++ {
		answer, err := c.askHubOnce(ctx, method, u)
		switch {
		case err != nil && tries < firstTries && !isPermanent(err) && ctxtime.Sleep(ctx, minWait):
			continue
		case err != nil:
			return nil, nil, err
		case !answer.busy:
			return answer.header, answer.body, nil
		}
		wait := cmp.Or(retryAfter(answer.header), min(minWait<<tries, maxBackoff))
		if waited += wait; waited > maxWait || tries == readTries {
			return nil, nil, fmt.Errorf("%w; try again in %v, or set HF_TOKEN, with which the hub allows more requests", ErrBusy, wait)
		}
		c.announceWait(wait)
		if !ctxtime.Sleep(ctx, wait) {
			return nil, nil, context.Cause(ctx)
		}
	}
}

type hubAnswer struct {
	busy   bool
	header http.Header
	body   []byte
}

// askHubOnce follows the redirects of a repository that was renamed, but not a resolver's redirect to the file's bytes.
func (c *Client) askHubOnce(ctx context.Context, method string, u *url.URL) (hubAnswer, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.cfg.Silence, errSilent)
	defer cancel()
	for range maxRedirects {
		send := c.send
		if c.cfg.Hub.hosts(u) {
			send = c.sendAsUser
		}
		resp, err := send(ctx, method, u, "")
		if err != nil {
			return hubAnswer{}, err
		}
		body, err := io.ReadAll(io.LimitReader(resp.Body, maxListingBytes))
		resp.Body.Close()
		next, noLocation := resp.Location()
		switch busy := isBusy(resp.StatusCode); {
		case err != nil:
			return hubAnswer{}, cmp.Or(context.Cause(ctx), err)
		case resp.StatusCode >= http.StatusBadRequest && !busy:
			return hubAnswer{}, c.refusal(u, resp)
		case busy || noLocation != nil || (method == http.MethodHead && resp.Header.Get(commitHeader) != ""):
			return hubAnswer{busy: busy, header: resp.Header, body: body}, nil
		case c.leavesTLS(u, next):
			return hubAnswer{}, errNoTLS
		}
		u = next
	}
	return hubAnswer{}, errRedirectLoop
}

// hubAdvice says what a refusal by the hub means, or returns "" if it means only what its status says.
func hubAdvice(resp *http.Response) string {
	switch resp.Header.Get("X-Error-Code") {
	case "RevisionNotFound":
		return "the repository has no such branch, tag or commit"
	case "EntryNotFound":
		return "the repository has no such file"
	case "GatedRepo":
		return "the model is gated, so accept its terms on that site, and set HF_TOKEN to a valid token of that account"
	case "EgressLimitReached":
		return "the hub's limit on bytes downloaded has been reached"
	}
	switch resp.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden:
		// The hub answers 401 for a repository that does not exist, too.
		return "check the name; if the model is gated or private, get access to it on that site, and set HF_TOKEN to a valid token"
	case http.StatusNotFound:
		return "check the name; the repository or the file may have been deleted"
	}
	return ""
}
