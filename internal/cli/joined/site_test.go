package joined

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyASitesNameIsTakenForASite(t *testing.T) {
	for text, want := range map[string]string{
		" Example.org\n": "https://Example.org", "https://example.org/swarm/": "https://example.org/swarm/", "kestrel.example:8443": "https://kestrel.example:8443",
		"https://example.org/?ref=forum": "https://example.org/", "example.org#join": "https://example.org", "https://example.org/swarm/index.html": "https://example.org/swarm/",
		"http://example.org": "https://example.org", "<example.org>.": "https://example.org", "https://example.org/#kestrel2abcdefghij": "",
		"http://example.org:4100/": "", "tiny": "", "kestrel2abcdefghij": "", "https://example.org/kestrel2abcdefghij": "", "me@example.org": "",
	} {
		if site, ok := Site(text); ok != (want != "") || (ok && site.String() != want) {
			t.Errorf("%q gives %v, want %q", text, site, want)
		}
	}
}

func TestAnInviteComesOnlyFromItsOwnPathOverHTTPS(t *testing.T) {
	invite := catalog.Invite{Root: catalog.Key{1}, Trackers: []wire.Peer{{ID: wire.PeerID{2}, Addrs: []string{"192.0.2.1:4100"}}}}
	offer := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, invite) })
	plain := httptest.NewServer(offer)
	defer plain.Close()
	mux := http.NewServeMux()
	mux.Handle(catalog.WellKnownPath, offer)
	mux.Handle("/plain/", http.RedirectHandler(plain.URL, http.StatusFound))
	mux.HandleFunc("/forum/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, "<p>A visitor wrote: %v </p>", invite) })
	secure := httptest.NewTLSServer(mux)
	defer secure.Close()
	for path, works := range map[string]bool{"": true, "/": true, "/plain": false, "/forum": false, "/absent": false} {
		site, _ := Site(secure.URL + path)
		if got, err := Fetch(t.Context(), secure.Client().Transport, site); (err == nil) != works || (works && got.Root != invite.Root) {
			t.Errorf("%q gives %v and %v", path, got.Root, err)
		}
	}
}
