package bitmap

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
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

func TestAnOrientationIsFoundWhereverAFileHasIt(t *testing.T) {
	const upsideDown = "II\x2a\x00\x08\x00\x00\x00\x01\x00\x12\x01\x03\x00\x01\x00\x00\x00\x03\x00\x00\x00\x00\x00\x00\x00"
	stored := image.NewGray(image.Rect(0, 0, 16, 16))
	copy(stored.Pix, bytes.Repeat([]byte{255}, len(stored.Pix)/2))
	var photo bytes.Buffer
	_ = jpeg.Encode(&photo, stored, nil)
	segment := func(data string) []byte { return append([]byte{0xff, 0xe1, 0, byte(len(data) + 2)}, data...) }
	chunk := binary.BigEndian.AppendUint32([]byte("\x00\x00\x00\x1aeXIf"+upsideDown), crc32.ChecksumIEEE([]byte("eXIf"+upsideDown)))
	const afterHeader = 33
	for kind, file := range map[string][]byte{
		"JPEG with XMP first": slices.Insert(photo.Bytes(), 2, slices.Concat(segment("http://ns.adobe.com/xap/1.0/\x00"), segment("Exif\x00\x00"+upsideDown))...),
		"PNG":                 slices.Insert(asPNG(stored), afterHeader, chunk...),
	} {
		if seen, err := Decode(file); err != nil || seen.NRGBAAt(0, 0).R > 50 || seen.NRGBAAt(0, 15).R < 200 {
			t.Errorf("a %s is not turned: %v", kind, err)
		}
	}
}

func FuzzOrientation(f *testing.F) {
	f.Add([]byte("\xff\xd8\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\xff\x00\x00\x08\x00\x01"))
	f.Add([]byte("\x89PNG\r\n\x1a\n\xff\x00\x00\x00eXIfII\x2a\x00\x08\x00\x00\x00\xff\xff\x12\x01\x00\x00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		file = append(file, make([]byte, 8)...) // A file that has been decoded is longer than any signature.
		for _, exif := range [][]byte{exifInJPEG(file), exifInPNG(file)} {
			if size := upright(image.NewGray(image.Rect(0, 0, 2, 3)), exif).Bounds().Size(); size.X*size.Y != 6 {
				t.Errorf("the picture has become %v", size)
			}
		}
	})
}

func TestALossyWebPKeepsItsWhiteAndItsBlack(t *testing.T) {
	for level, text := range map[uint8]string{
		255: "UklGRiwAAABXRUJQVlA4ICAAAADQAQCdASpAADAAAAAAJaQAA8lomNNm4AD+/97c8AAAAA==",
		0:   "UklGRiwAAABXRUJQVlA4ICAAAADQAQCdASpAADAAAAAAJaQAA8lomNNm4AD+/99u1AAAAA==",
	} {
		file, _ := base64.StdEncoding.DecodeString(text)
		seen, err := Decode(file)
		if err != nil {
			t.Fatal(err)
		}
		if got := seen.NRGBAAt(30, 30); got != (color.NRGBA{level, level, level, 255}) {
			t.Errorf("level %d is seen as %v", level, got)
		}
	}
}

func TestABMPWithAnUnusedAlphaIsOpaque(t *testing.T) {
	const fileHeadBytes, headBytes = 14, 124
	file := make([]byte, fileHeadBytes+headBytes)
	copy(file, "BM")
	for at, value := range map[int]uint32{10: fileHeadBytes + headBytes, 14: headBytes, 18: 1, 22: 1, 26: 1 | 32<<16} {
		binary.LittleEndian.PutUint32(file[at:], value)
	}
	if seen, err := Decode(append(file, 0, 0, 255, 0)); err != nil || seen.NRGBAAt(0, 0) != (color.NRGBA{R: 255, A: 255}) {
		t.Errorf("a red pixel is seen as %v, %v", seen, err)
	}
}

func TestAGIFsFirstFrameKeepsItsPlace(t *testing.T) {
	frame := image.NewPaletted(image.Rect(2, 2, 4, 4), color.Palette{color.Black})
	var file bytes.Buffer
	_ = gif.EncodeAll(&file, &gif.GIF{Image: []*image.Paletted{frame}, Delay: []int{0}, Config: image.Config{Width: 8, Height: 6}})
	if seen, err := Decode(file.Bytes()); err != nil || seen.Rect.Size() != image.Pt(8, 6) || seen.NRGBAAt(0, 0).R != 255 || seen.NRGBAAt(3, 3).R != 0 {
		t.Errorf("got %v, %v", seen, err)
	}
}
