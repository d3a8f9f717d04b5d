package catalog

import (
	"net/url"
	"strings"
)

// Link returns the invite as the address of the swarm's page at a host:port. Since the whole invite
// is in it, joining by a link trusts no web server, and works while the page is down.
//
// The final slash keeps chat programs from taking an invite's last "-" or "_" for punctuation.
func (in Invite) Link(addr string) string { return "http://" + addr + "/" + in.String() + "/" }

// IsInvite reports whether text is meant as an invite or a link, even a damaged one, rather than as a model's name.
func IsInvite(text string) bool {
	const minInviteLength = 64 // the root key and one tracker's id take more
	_, isLink := cutLink(text)
	return isLink || (strings.HasPrefix(text, "kestrel") && len(text) > minInviteLength)
}

// cutLink returns the invite in a link, or text itself if that is no link.
func cutLink(text string) (invite string, isLink bool) {
	u, err := url.Parse(text)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") {
		return text, false
	}
	path := strings.TrimSuffix(u.Path, "/")
	return path[strings.LastIndex(path, "/")+1:], true
}
