package webseed

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

func TestAnyPartOfASplitModelAnswersAPing(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/gone" {
			http.NotFound(w, r)
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(r.URL.Path))
	}))
	defer site.Close()
	client := httprange.NewClient(httprange.Config{})
	defer client.Close()
	var s Server
	for _, path := range []string{"/changed", "/gone", "/sound"} {
		f, _ := client.File(site.URL + path)
		s.files = append(s.files, f)
		s.fileBytes = append(s.fileBytes, int64(len("/sound")))
	}
	if _, err := s.Ping(t.Context()); err != nil {
		t.Error(err)
	}
}
