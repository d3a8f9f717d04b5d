// Package httpd joins the chat APIs. The packages below it are a node's HTTP servers.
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
