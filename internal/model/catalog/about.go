package catalog

import (
	"fmt"
	"strings"
	"unicode"
)

// MaxAboutBytes limits each field of an About.
const MaxAboutBytes = 1000

// About is what the operator tells people of a model. Changing it makes no new version of the model.
type About struct {
	Description string `json:"description,omitzero"`
	License     string `json:"license,omitzero"` // its name, or where to read it
}

// Check refuses text that is too long, or not safe to print in a terminal.
func (a About) Check() error {
	for _, text := range []string{a.Description, a.License} {
		if len(text) > MaxAboutBytes || strings.ContainsFunc(text, unicode.IsControl) {
			return fmt.Errorf("a description or a licence must be one line of up to %d bytes", MaxAboutBytes)
		}
	}
	return nil
}
