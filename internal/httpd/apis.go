// Package httpd mounts the three chat APIs together. The packages below it are the HTTP servers and pages of a node.
package httpd

import (
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/api/anthropic"
	"github.com/kestrel-commons/kestrel/internal/httpd/api/ollama"
	"github.com/kestrel-commons/kestrel/internal/httpd/api/openai"
)

// MountAPIs adds OpenAI's, Anthropic's and Ollama's paths to mux.
func MountAPIs(mux *http.ServeMux, backend api.Backend) {
	openai.Mount(mux, backend)
	anthropic.Mount(mux, backend)
	ollama.Mount(mux, backend)
}
