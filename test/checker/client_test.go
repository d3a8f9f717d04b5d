//go:build linux

package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A chatter that has been silent for 90 s sends spaces until it has the answer.
func TestAnAnswerThatFollowsSpacesIsReadUnlessItIsCutShort(t *testing.T) {
	const answer = `  {"choices":[{"message":{"content":"hello"}}]}`
	for body, whole := range map[string]bool{answer: true, answer[:len(answer)-1]: false, "  ": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			io.WriteString(w, body)
		}))
		var got turn
		client{server.Client(), server.URL}.ask(t.Context(), &got)
		server.Close()
		if (got.Reply == "hello") != whole || (got.Error == "") != whole {
			t.Errorf("%q was read as the reply %q and the error %q", body, got.Reply, got.Error)
		}
	}
}
