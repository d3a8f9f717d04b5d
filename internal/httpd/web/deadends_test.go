package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAPageThatIsShutOutTakesANewInvite(t *testing.T) {
	t.Parallel()
	site := volunteerSite(nodetest.New(t).StartChatter(node.Config{}))
	page := browse(t, serve(t, "", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/ui/state" {
			site.ServeHTTP(w, r)
			return
		}
		state := httptest.NewRecorder()
		site.ServeHTTP(state, r)
		w.Write([]byte(strings.Replace(state.Body.String(), `"shut_out":""`, `"shut_out":"the invite is revoked"`, 1)))
	})))
	page.await("#link", "textContent", "Shut out")
	var err error
	if page.text(`String(document.querySelector("#invite") !== null)`) != "true" {
		err = errors.New("the page has no field for an invite")
	}
	knownbug.Shows(t, "page-has-dead-ends", err, "no field for an invite")
}
