package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestPublishingAWebModelKeepsToTheOwnersCaps(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	model := generate(t, 2)
	info, err := os.Stat(model)
	check(t, err)
	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(model))))
	t.Cleanup(server.Close)
	address := server.URL + "/" + filepath.Base(model)

	// The server gives no ETag, so the model is read twice.
	operator.run("config", "max-download", fmt.Sprint(info.Size(), "B/s"))
	began := time.Now()
	operator.run("publish", address, "--name", "web", "--no-profile")
	if took := time.Since(began); took < 1500*time.Millisecond {
		t.Errorf("two seconds' worth came in %v", took)
	}
	var count struct{ Bytes int64 }
	raw, err := os.ReadFile(filepath.Join(operator.data, "traffic-publishing.json"))
	check(t, err)
	check(t, json.Unmarshal(raw, &count))
	if count.Bytes < 2*info.Size() {
		t.Errorf("%d bytes were counted of %d", count.Bytes, 2*info.Size())
	}

	operator.run("config", "max-download", fmt.Sprint(info.Size()/60, "B/s"))
	operator.run("config", "monthly-cap", fmt.Sprint(count.Bytes+info.Size()/30, "B"))
	operator.begin("publish", address, "--name", "again", "--no-profile").fail("monthly-cap")
}
