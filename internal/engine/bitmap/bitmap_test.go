package bitmap

import (
	"bytes"
	"image"
	"image/color"
	"image/gif"
	"image/jpeg"
	"image/png"
	"slices"
	"strings"
	"testing"
)

func asPNG(picture image.Image) []byte {
	var file bytes.Buffer
	_ = png.Encode(&file, picture)
	return file.Bytes()
}

func TestAPictureIsShownAsAViewerWouldShowIt(t *testing.T) {
	clear, err := Decode(asPNG(image.NewNRGBA(image.Rect(0, 0, 8, 4))))
	if pixels, size := RGB(clear, 4); err != nil || size != image.Pt(4, 2) || !bytes.Equal(pixels, bytes.Repeat([]byte{255}, 24)) {
		t.Errorf("a transparent picture becomes %v of size %v, %v", pixels, size, err)
	}
	var file bytes.Buffer
	_ = jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 8, 4)), nil)
	const heldUpright = "\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	if photo, err := Decode(slices.Insert(file.Bytes(), 2, []byte(heldUpright)...)); err != nil || photo.Rect.Size() != image.Pt(4, 8) {
		t.Errorf("a photo that was taken upright is not turned: %v", err)
	}
}

func TestABadPictureIsRefusedWithTheReason(t *testing.T) {
	good := asPNG(image.NewGray(image.Rect(0, 0, 50, 50)))
	var huge bytes.Buffer
	_ = gif.Encode(&huge, image.NewPaletted(image.Rect(0, 0, 1, 1), color.Palette{color.Black}), nil)
	copy(huge.Bytes()[6:], "\xff\xff\xff\xff")
	for reason, file := range map[string][]byte{
		"cut short": good[:len(good)-20], "not in PNG": []byte("\x00\x00\x00\x18ftypheic"), "65535 by 65535": huge.Bytes(),
		"too narrow": asPNG(image.NewGray(image.Rect(0, 0, 900, 1))),
	} {
		if _, err := Decode(file); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
}
