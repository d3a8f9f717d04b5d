//go:build unix

package test

import (
	"net/http"
	"net/url"
	"testing"
)

func TestThePageIsToldOfAFlagThatOutranksASavedLimit(t *testing.T) {
	t.Parallel()
	serving := newSwarm(t).volunteer().daemon("serve", "--max-upload", "9Mbit")
	for name, want := range map[string]string{"max-upload": `"override":"--max-upload=9Mbit"`, "max-download": `"override":""`} {
		response, err := http.PostForm(serving.URL+"/ui/limits", url.Values{"name": {name}, "value": {"2Mbit"}})
		wantWords(t, fetch(t, response, err), want)
	}
}
