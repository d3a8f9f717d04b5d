package joined

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const (
	siteTimeout    = 20 * time.Second
	maxInviteBytes = 16 << 10
	maxRedirects   = 5
)

// siteForm matches a web site's name, with or without a scheme before it and the rest of a page's address after it. It captures the
// name and the path.
var siteForm = regexp.MustCompile(`(?i)^(?:https?://)?([\pL\d-]+(?:(?:\.[\pL\d-]+)+(?::\d+)?|:\d+)(?:/[\pL\w./~%+-]*)?)(?:[?#]\S*)?$`)

// pageName matches the last part of a path, if that is a page and no folder.
var pageName = regexp.MustCompile(`(?i)/[^/]*\.(html?|php)$`)

// inviteStart matches the start of an invite, such as a link that was cut short still has.
var inviteStart = regexp.MustCompile(`(?i)(^|[/#?=])kestrel\d[\w-]{8}`)

// Site returns the address of the web site that a text names, if it is no invite or link. The text may be as a browser or a
// sentence has it. The site is asked over HTTPS, whatever the text says.
func Site(text string) (site *url.URL, ok bool) {
	text = strings.TrimRight(strings.TrimLeft(strings.TrimSpace(text), `<("'“‘`), `>)"'”’.,;!`)
	found := siteForm.FindStringSubmatch(text)
	if found == nil || inviteStart.MatchString(text) {
		return nil, false
	}
	site, err := url.Parse("https://" + pageName.ReplaceAllString(found[1], "/"))
	// That is what remains of a link to a share, if its invite is cut off.
	isCutLink := err == nil && strings.HasPrefix(text, "http://") && site.Port() != ""
	return site, err == nil && !isCutLink
}

// Fetch returns the public invite that a swarm's web site offers. Whoever gave it would choose the swarm's key, so it comes only
// over HTTPS.
func Fetch(ctx context.Context, transport http.RoundTripper, site *url.URL) (catalog.Invite, error) {
	client := http.Client{Transport: transport, Timeout: siteTimeout, CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		if next.URL.Scheme != "https" || len(earlier) > maxRedirects {
			return errors.New("it redirects to plain HTTP, or too often")
		}
		return nil
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, site.JoinPath(catalog.WellKnownPath).String(), nil)
	if err != nil {
		return catalog.Invite{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return catalog.Invite{}, fmt.Errorf("cannot ask %s for an invite: %w", site.Host, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxInviteBytes))
	if err != nil {
		return catalog.Invite{}, fmt.Errorf("cannot ask %s for an invite: %w", site.Host, err)
	}
	// A page is not searched for an invite, since a site that answers every path may show what its visitors have written.
	invite, err := catalog.ParseInvite(string(text))
	if response.StatusCode != http.StatusOK || err != nil || invite.String() != strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")) {
		return catalog.Invite{}, fmt.Errorf("%s offers no invite; ask the swarm's operator for an invite or a link", request.URL)
	}
	return invite, nil
}
