package catalog

import (
	"net/url"
	"regexp"
	"strings"
)

// Link returns the invite as a link to the swarm's web page at addr, which is a host:port. The link
// contains the whole invite, so joining by it does not trust the web server, and works even while
// the page is down.
//
// The link ends in a slash so that chat programs do not mistake a final "-" or "_" for punctuation.
func (in Invite) Link(addr string) string { return "http://" + addr + "/" + in.String() + "/" }

// IsInvite reports whether text is meant as an invite or a link, even a damaged one, rather than as a model's name.
func IsInvite(text string) bool {
	// Every real invite is longer than this many characters, because it holds at least the root key and one
	// tracker's id.
	const minInviteLength = 64
	text, isLink := cutLink(text)
	return isLink || (strings.HasPrefix(text, "kestrel") && len(text) > minInviteLength)
}

// pastedInvite finds an invite in a link, or among the brackets, quotes and full stops that mail and chat programs
// leave around one. None of those are in an invite's alphabet. An invite may have been wrapped over several lines.
var pastedInvite = regexp.MustCompile(`(?:^|[^\w-]|%2[Ff])(kestrel\d[\w\r\n-]{64,})`)

// quotedInvite also allows for what a mail or chat program does to an invite itself: a capital, underscores around it, and spaces or
// marks of quotation where it is wrapped. It may take in the words that follow.
var quotedInvite = regexp.MustCompile(`[kK](estrel\d[\w\s>-]{64,})`)

// addedMarks matches what such programs put within a long word: invisible places to break it, Markdown's backslashes, and
// quoted-printable's sign at the end of a line.
var addedMarks = regexp.MustCompile(`\p{Cf}|\\|(?m:=\r?$)`)

// wholeInvite returns the invite in a text that quotedInvite matches. Its checksum shows where it ends.
func wholeInvite(text string) (string, bool) {
	const maxPieces, maxBytes = 256, 16 << 10
	found := quotedInvite.FindStringSubmatch(addedMarks.ReplaceAllString(text[:min(len(text), maxBytes)], ""))
	if found == nil {
		return "", false
	}
	pieces := strings.Fields(strings.ReplaceAll(found[1], ">", " "))
	for count := range min(len(pieces), maxPieces) {
		joined := "k" + strings.Join(pieces[:count+1], "")
		for _, emphasis := range []string{"", "_", "__"} {
			invite, fits := strings.CutSuffix(joined, emphasis)
			if _, whole := checkedBody(invite); fits && whole {
				return invite, true
			}
		}
	}
	return "", false
}

// cutLink returns the invite that a link or a pasted text contains. If it has none, it returns what stands in an
// invite's place, so that the error can say what is wrong with that.
func cutLink(text string) (invite string, isLink bool) {
	if invite, found := wholeInvite(text); found {
		return invite, invite != text
	}
	if found := pastedInvite.FindStringSubmatch(text); found != nil {
		return found[1], found[1] != text
	}
	u, err := url.Parse(text)
	isWebAddress := err == nil && (u.Scheme == "http" || u.Scheme == "https")
	if !isWebAddress {
		return text, false
	}
	path := strings.TrimSuffix(u.Path, "/")
	return path[strings.LastIndex(path, "/")+1:], true
}
