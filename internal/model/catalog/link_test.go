package catalog

import (
	"errors"
	"net/url"
	"reflect"
	"strings"
	"testing"
)

func TestAnInviteIsFoundInWhatWasPasted(t *testing.T) {
	want := sample(NewSigner(), NewSigner()).Invite()
	text := want.String()
	link := want.Link("example.org:4100")
	for _, pasted := range []string{
		"<" + link + ">", link + ".", "(" + link + "),", "“" + link + "”", "[join](" + link + ")", link + "?utm_source=mail",
		strings.TrimPrefix(link, "http://"), "https://mail.example/?url=" + url.QueryEscape(link),
		"`" + text + "`", text + ".", "kestrel join " + text, text[:70] + "\r\n" + text[70:],
	} {
		if got, err := ParseInvite(pasted); err != nil || !reflect.DeepEqual(got, want) || !IsInvite(pasted) {
			t.Errorf("%q: got %v, and IsInvite says %v", pasted, err, IsInvite(pasted))
		}
	}
	if _, err := ParseInvite("<" + link[:len(link)-9] + ">"); !errors.Is(err, ErrBadInvite) || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("a link that is cut short gave %v", err)
	}
}
