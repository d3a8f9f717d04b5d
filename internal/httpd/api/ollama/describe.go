package ollama

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

func describe(m inventory.Model) api.Object {
	family := architectureOf(m)
	return api.Object{
		"name": m.Name, "model": m.Name, "size": m.Bytes, "digest": m.Manifest, "capabilities": capabilities(m),
		"modified_at": time.Unix(0, 0).UTC(), // Clients require a date, but a catalogue has none.
		"details": api.Object{
			"format": "gguf", "family": family, "families": []string{family},
			"parameter_size": shortCount(m.Facts.Parameters), "quantization_level": m.Facts.Quantization,
		},
	}
}

// architectureOf is never empty, since clients look for the context's length under the architecture's name.
func architectureOf(m inventory.Model) string { return cmp.Or(m.Facts.Architecture, m.Engine) }

func capabilities(m inventory.Model) []string {
	if m.Facts.Purpose != gguf.Chat {
		return []string{"embedding"}
	}
	// A model that was published without its facts may well have both, and a client would not even try what is not listed.
	isUnknown := m.Facts.Parameters == 0 && m.Engine == manifest.EngineLlama
	list := []string{"completion"}
	if m.Facts.CallsTools || isUnknown {
		list = append(list, "tools")
	}
	if m.Facts.Reasons || isUnknown {
		list = append(list, "thinking")
	}
	if m.Facts.Sees {
		list = append(list, "vision")
	}
	if m.Facts.FillsIn {
		list = append(list, "insert")
	}
	return list
}

// shortCount writes a number of parameters as in 30.5B, and zero as nothing.
func shortCount(n int64) string {
	for i, unit := range []float64{1e12, 1e9, 1e6, 1e3} {
		if float64(n) >= unit {
			return fmt.Sprintf("%.1f%c", float64(n)/unit, "TBMK"[i])
		}
	}
	return ""
}

func (s server) show(c *api.Conn) error {
	var t target
	if err := c.Read(&t, "verbose"); err != nil {
		return err
	}
	m, err := api.Find(c.Context(), s.backend, s.resolve(c.Context(), t))
	if err != nil {
		return err
	}
	info := api.Object{"general.architecture": architectureOf(m), "general.basename": m.Name, "general.description": m.Description}
	if m.Facts.Parameters > 0 {
		info["general.parameter_count"] = m.Facts.Parameters
	}
	described := describe(m)
	described["license"] = m.License
	described["model_info"] = info
	// Ollama gives the trained length here, but clients use it to decide when to shorten a conversation.
	if m.ContextTokens > 0 {
		info[architectureOf(m)+".context_length"] = m.ContextTokens
		described["parameters"] = fmt.Sprintf("num_ctx %d", m.ContextTokens)
	}
	c.JSON(described)
	return nil
}
