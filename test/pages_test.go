//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestEveryRoleHasAPageMetricsAndHealth(t *testing.T) {
	t.Parallel()
	p, _ := startDemo(t)
	var demo struct{ Nodes []struct{ Role, URL string } }
	check(t, json.Unmarshal([]byte(p.firstLine()), &demo))
	pages := map[string]string{"tracker": "tracker.js", "seed": `"ok":true`, "donor": "volunteer.js", "chatter": "volunteer.js"}
	for _, n := range demo.Nodes {
		for path, want := range map[string]string{
			"/":        pages[n.Role],
			"/healthz": `"ok":true`,
			"/metrics": fmt.Sprintf("kestrel_healthy{role=%q} 1", n.Role),
		} {
			eventually(t, fmt.Sprintf("%s of a %s has %s", path, n.Role, want), func() bool {
				response, err := http.Get(n.URL + path)
				check(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				check(t, err)
				return response.StatusCode == http.StatusOK && strings.Contains(string(body), want)
			})
		}
	}
}
