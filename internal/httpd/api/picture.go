package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/bitmap"
)

// decoding lets one picture at a time be decoded in this process, since a small file may take hundreds of megabytes.
var decoding = make(chan struct{}, 1)

// A pictureAddress is OpenAI's image_url. In JSON it is an object, or only its URL.
type pictureAddress struct{ URL, Detail string }

func (a *pictureAddress) UnmarshalJSON(raw []byte) error {
	if raw[0] != '{' {
		return json.Unmarshal(raw, &a.URL)
	}
	type plain pictureAddress
	return Unmarshal(raw, (*plain)(a))
}

// readPicture reads a part that is a picture, in the form of any API.
func readPicture(raw []byte) (Text, error) {
	var part struct {
		Type, Detail string
		Address      pictureAddress `json:"image_url"`
		FileID       string         `json:"file_id"`
		Source       struct {
			Data, URL string
			_         Harmless `fields:"type media_type file_id"`
		}
	}
	err := Unmarshal(raw, &part)
	return Picture(part.Type, cmp.Or(part.Source.Data, part.Source.URL, part.Address.URL), cmp.Or(part.Detail, part.Address.Detail) == "low"), err
}

// Picture returns the Text for a picture that is given in base64 or as a data: URL. An error about it will call it kind.
func Picture(kind, encoded string, coarse bool) Text {
	file, err := decodePicture(encoded)
	if err != nil {
		return Text{Words: engine.Unseen(kind), Foreign: fmt.Sprintf("the content of %s cannot be used: %v", kind, err)}
	}
	picture := engine.Picture{File: file, Coarse: coarse}
	return Text{Words: picture.Mark(), Pictures: []engine.Picture{picture}}
}

func decodePicture(encoded string) ([]byte, error) {
	if head, data, ok := strings.Cut(encoded, ","); ok && strings.HasPrefix(head, "data:") {
		encoded = data
	}
	file, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "=\r\n"))
	if err != nil || encoded == "" {
		return nil, errors.New("this server fetches nothing for a request, so send the file itself, in base64")
	}
	return file, bitmap.Check(file)
}

// need marks the pictures of the user's newest message as needed. It returns an error if one of them is damaged.
func need(ctx context.Context, pictures []engine.Picture) error {
	if len(pictures) > maxNewPictures {
		return engine.Refuse("a message may have at most %d images", maxNewPictures)
	}
	for i := range pictures {
		pictures[i].Needed = true
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if err := send(ctx, decoding, struct{}{}); err != nil {
			return err
		}
		_, err := bitmap.Decode(pictures[i].File)
		<-decoding
		if err != nil {
			return engine.Refuse("image %d of the last message cannot be used: %v", i+1, err)
		}
	}
	return nil
}
