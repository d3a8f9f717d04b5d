package catalog

import (
	"fmt"
	"strings"
	"unicode"
)

// MaxAboutBytes limits each field of an About.
const MaxAboutBytes = 1000

// About is the operator's description of a model, for people to read. It is not part of the
// manifest, so changing it does not make a new version of the model.
type About struct {
	Description string `json:"description,omitzero"`
	// License is the name of the model's licence, or the address at which to read it.
	License string `json:"license,omitzero"`
}

// Check returns an error if the description or the licence is too long, or not safe to print in a
// terminal.
func (a About) Check() error {
	for _, text := range []string{a.Description, a.License} {
		if len(text) > MaxAboutBytes || strings.ContainsFunc(text, unicode.IsControl) {
			return fmt.Errorf("a description or a licence must be one line of up to %d bytes", MaxAboutBytes)
		}
	}
	return nil
}
