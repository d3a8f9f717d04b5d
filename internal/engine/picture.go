package engine

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Picture belongs to a message, whose content has the picture's Mark where it is to be seen.
type Picture struct {
	// File holds the picture as it was saved: see package bitmap.
	File []byte
	// Coarse asks for the picture to be shrunk, so that it takes fewer tokens.
	Coarse bool
	// Needed means that the request is refused if the model cannot be shown the picture. Otherwise the model is told that.
	Needed bool
}

// Mark returns the words that stand for the picture in a message. Templates treat them as any others, and nobody could write
// them without having the picture.
func (p Picture) Mark() string {
	return fmt.Sprintf("(picture %.16x %t)", sha256.Sum256(p.File), p.Coarse)
}

var markForm = regexp.MustCompile(`\(picture [0-9a-f]{32} (?:true|false)\)`)

// MarksIn returns the start and the end of each part of a text that has the form of a Mark.
func MarksIn(text string) [][]int { return markForm.FindAllStringIndex(text, -1) }

// String keeps the file out of messages and logs.
func (p Picture) String() string { return p.Mark() }

// Unseen tells a model that content of some type has been left out.
func Unseen(kind string) string {
	return fmt.Sprintf("[Content of type %.40s was here. You cannot see it.]", kind)
}

// HasPictures reports whether any of the request's messages has a picture.
func (r Request) HasPictures() bool {
	return slices.ContainsFunc(r.Messages, func(m Message) bool { return len(m.Pictures) > 0 })
}

// NoProjector is the usual reason why a model cannot see a picture.
const NoProjector = "it has no projector; a model that has one must be published, or run, with --mmproj"

// WithoutPictures returns the request for a model that cannot see, for the reason given.
func (r Request) WithoutPictures(why string) (Request, error) {
	r.Messages = slices.Clone(r.Messages)
	for i, m := range r.Messages {
		if len(m.Pictures) == 0 {
			continue
		}
		var changes []string
		for _, p := range m.Pictures {
			if p.Needed {
				return r, Refuse("this model cannot be shown an image: %s", why)
			}
			changes = append(changes, p.Mark(), Unseen("image"))
		}
		r.Messages[i].Content = strings.NewReplacer(changes...).Replace(m.Content)
		r.Messages[i].Pictures = nil
	}
	return r, nil
}
