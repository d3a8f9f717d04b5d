package libs

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
)

// architectures lists the model architectures that the pinned llama.cpp supports, one to a line.
// With it, a model can be refused before the libraries or any of its weights are fetched.
//
//go:embed architectures.txt
var architectures string

// Architectures returns the values of general.architecture that llama.cpp knows, in order.
func Architectures() []string { return strings.Fields(architectures) }

// CheckArchitecture returns an error if llama.cpp cannot load models of an architecture. It accepts
// an empty name, since older manifests do not state an architecture.
func CheckArchitecture(name string) error {
	if name == "" || slices.Contains(Architectures(), name) {
		return nil
	}
	return fmt.Errorf("unknown model architecture %.40q: this kestrel has llama.cpp %s, which cannot run it. "+
		"A newer kestrel may, or a newer llama.cpp given with --llama-dir, and `kestrel export` saves the model for other programs", name, Release)
}
