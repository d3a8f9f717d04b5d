package main

import (
	"net/http/httptest"
	"testing"
)

func TestADownloadStopsAtAPause(t *testing.T) {
	sent := httptest.NewRecorder()
	paused := false
	w := pausableWriter{sent, func() bool { return paused }}
	w.Write([]byte("before"))
	paused = true
	if _, err := w.Write([]byte("after")); err == nil || sent.Body.String() != "before" {
		t.Errorf("sent %q, error %v", sent.Body, err)
	}
}
